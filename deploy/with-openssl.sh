#!/usr/bin/env bash
# Runs a go command whose build tag openssl then links conda-forge's static libcrypto. Debian 12's lacks VAES.
# Usage: deploy/with-openssl.sh go build -tags openssl ./cmd/segrelay
# OPENSSL_PREFIX selects another installation, which must have include/ and lib/libcrypto.a.
set -euo pipefail
openssl_version=3.6.4
prefix=${OPENSSL_PREFIX:-${XDG_CACHE_HOME:-$HOME/.cache}/segrelay-build/openssl-$openssl_version}

if [[ -z ${OPENSSL_PREFIX:-} && ! -f $prefix/lib/libcrypto.a ]]; then
  if [[ $(uname -sm) != "Linux x86_64" ]] || ! command -v micromamba >/dev/null; then
    echo "OpenSSL $openssl_version: expected micromamba on Linux x86_64. Set OPENSSL_PREFIX, or run deploy/build.sh with CIPHER=go for Go's slower cipher." >&2
    exit 1
  fi
  micromamba create --quiet --yes --prefix "$prefix" --channel conda-forge "libopenssl-static=$openssl_version" >&2
  rm "$prefix"/lib/libcrypto.so* # The linker would prefer them.
fi
CGO_ENABLED=1 CGO_CFLAGS="-O2 -I$prefix/include" CGO_LDFLAGS="-L$prefix/lib" exec "$@"
