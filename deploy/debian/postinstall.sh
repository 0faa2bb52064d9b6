#!/bin/sh
# Creates the service account and applies the kernel settings. An upgrade restarts no node, so the operator chooses the order.
set -e
getent passwd segrelay >/dev/null || useradd --system --user-group --home-dir /var/lib/segrelay --shell /usr/sbin/nologin segrelay
if [ -d /run/systemd/system ]; then
  systemctl daemon-reload
  systemctl restart systemd-modules-load systemd-sysctl || true
fi
