# Build from the repository root: docker build -f deploy/Dockerfile -t segrelay .
FROM golang:1.26 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY cmd cmd
COPY internal internal
ARG VERSION=container
RUN CGO_ENABLED=0 go build -trimpath -ldflags "-s -w -X main.releaseVersion=$VERSION" -o /image/usr/bin/segrelay ./cmd/segrelay \
 && mkdir -p /image/tmp /image/var/lib/segrelay

FROM scratch
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build --chown=65532:65532 /image/ /
USER 65532:65532
ENV SEGRELAY_CONFIG=/etc/segrelay/cluster.yaml SEGRELAY_DATA_DIR=/var/lib/segrelay
ENTRYPOINT ["/usr/bin/segrelay"]
# The demo binds loopback, so run it with --network host.
CMD ["up"]
