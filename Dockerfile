# The image has one static program, and runs as an unprivileged user. See docs/operating/kubernetes.md.
FROM golang:1.26.8 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -o /out/homestead ./cmd/homestead && mkdir -p /out/var/lib/homestead /out/var/cache

FROM scratch
# These authorities are for backups to S3.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /out/homestead /usr/local/bin/
COPY --from=build --chown=65532:65532 /out/var /var
USER 65532:65532
ENV PATH=/usr/local/bin XDG_CACHE_HOME=/var/cache
EXPOSE 7100 7101 7101/udp 7102 17100
ENTRYPOINT ["homestead"]
CMD ["node", "--config", "/etc/homestead/homestead.toml"]
