#!/bin/sh
# Drains this machine's nodes when the package is removed, but not when it is upgraded.
set -e
if [ "$1" = remove ] && [ -d /run/systemd/system ]; then
  systemctl stop 'segrelay@*.service' segrelay-publisher.socket segrelay-publisher.service
fi
