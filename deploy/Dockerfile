# From the repository's root: docker build -f deploy/Dockerfile -t quirelog:0.5.0 .
FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo install --locked --path crates/cli --root /output

FROM debian:bookworm-slim
# The S3 client needs the public certificate authorities.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /output/bin/quirelog /usr/local/bin/
RUN install -d -o 7400 -g 7400 -m 0700 /var/lib/quirelog /var/cache/quirelog /run/quirelog
USER 7400:7400
EXPOSE 7400 7500 7510
ENTRYPOINT ["quirelog"]
CMD ["--help"]
