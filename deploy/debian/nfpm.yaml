# The Debian package. deploy/build.sh sets the variables.
name: segrelay
arch: ${PACKAGE_ARCHITECTURE}
version: ${PACKAGE_VERSION}
version_schema: none
section: net
maintainer: The segrelay authors
description: Relay network for live HLS broadcasts
license: MIT
contents:
  - {src: "${PACKAGE_BINARY}", dst: /usr/bin/segrelay, expand: true}
  - {src: deploy/debian/segrelay@.service, dst: /lib/systemd/system/segrelay@.service}
  - {src: deploy/debian/segrelay-publisher.service, dst: /lib/systemd/system/segrelay-publisher.service}
  - {src: deploy/debian/segrelay-publisher.socket, dst: /lib/systemd/system/segrelay-publisher.socket}
  - {src: deploy/debian/60-segrelay.conf, dst: /usr/lib/sysctl.d/60-segrelay.conf}
  - {src: deploy/debian/modules-load.conf, dst: /usr/lib/modules-load.d/segrelay.conf}
  - {src: deploy/monitoring/alerts.yml, dst: /usr/share/segrelay/alerts.yml}
  - {src: deploy/monitoring/dashboard.json, dst: /usr/share/segrelay/dashboard.json}
  - {src: docs/*.md, dst: /usr/share/doc/segrelay/}
  - {src: LICENSE, dst: /usr/share/doc/segrelay/copyright}
  - {src: internal/ui/watchpage/assets/hls.js-LICENSE.txt, dst: /usr/share/doc/segrelay/hls.js-LICENSE.txt}
  - {src: /usr/share/common-licenses/Apache-2.0, dst: /usr/share/doc/segrelay/OpenSSL-LICENSE.txt, type: symlink}
  - {dst: /etc/segrelay/credentials, type: dir}
# procps has the /bin/kill of the units' ExecReload.
depends: [passwd, procps]
suggests: [keepalived]
scripts:
  postinstall: deploy/debian/postinstall.sh
  preremove: deploy/debian/preremove.sh
