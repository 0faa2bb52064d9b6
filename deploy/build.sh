#!/usr/bin/env bash
# Builds a static Linux binary and a Debian package.
# Usage: [VERSION=1.2.3] [GOARCH=arm64] [CIPHER=go] deploy/build.sh [OUTPUT_DIRECTORY]
set -euo pipefail
repository=$(cd "$(dirname "$0")/.." && pwd)
mkdir -p "${1:-$repository/dist}"
output_directory=$(cd "${1:-$repository/dist}" && pwd)
cd "$repository"

architecture=$(go env GOARCH)
version=${VERSION:-0.0.0+git$(git log -1 --format=%cd.%h --date=format:%Y%m%d%H%M)}
binary=$output_directory/segrelay-linux-$architecture
linker_flags="-s -w -X main.releaseVersion=$version"

# OpenSSL's advantage is VAES, which only amd64 has.
if [[ $architecture == amd64 && ${CIPHER:-openssl} != go ]]; then
  deploy/with-openssl.sh go build -trimpath -tags openssl,netgo,osusergo -ldflags "$linker_flags -extldflags -static" -o "$binary" ./cmd/segrelay
else
  CGO_ENABLED=0 GOOS=linux go build -trimpath -ldflags "$linker_flags" -o "$binary" ./cmd/segrelay
fi
echo "$binary"

# nfpm runs on this machine, so it is built for this machine's architecture.
env -u GOARCH -u GOOS PACKAGE_ARCHITECTURE="$architecture" PACKAGE_VERSION="$version" PACKAGE_BINARY="$binary" \
  go tool -modfile=tools.mod nfpm package --config deploy/debian/nfpm.yaml --packager deb --target "$output_directory"
