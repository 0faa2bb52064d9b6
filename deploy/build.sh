#!/usr/bin/env bash
# Builds a static Linux binary and a Debian package.
# Usage: [VERSION=1.2.3] [GOARCH=arm64] deploy/build.sh [OUTPUT_DIRECTORY]
set -euo pipefail
repository=$(cd "$(dirname "$0")/.." && pwd)
mkdir -p "${1:-$repository/dist}"
output_directory=$(cd "${1:-$repository/dist}" && pwd)
cd "$repository"

architecture=$(go env GOARCH)
version=${VERSION:-0.0.0+git$(git log -1 --format=%cd.%h --date=format:%Y%m%d%H%M)}
binary=$output_directory/segrelay-linux-$architecture

CGO_ENABLED=0 GOOS=linux go build -trimpath -ldflags "-s -w -X main.releaseVersion=$version" -o "$binary" ./cmd/segrelay
echo "$binary"

# nfpm runs on this machine, so it is built for this machine's architecture.
env -u GOARCH -u GOOS PACKAGE_ARCHITECTURE="$architecture" PACKAGE_VERSION="$version" PACKAGE_BINARY="$binary" \
  go tool -modfile=tools.mod nfpm package --config deploy/debian/nfpm.yaml --packager deb --target "$output_directory"
