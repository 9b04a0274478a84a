# Certificates expired without notice

Found by a model, testing access.

## How it showed

`--check` passed an expired certificate for clients. Nothing said that peers' had expired, and the manual's rolling renewal then stopped all writes.

## Cause

Only handshakes looked at the date, and connections that are open make none.

## Fix

An expired certificate is refused as it is loaded. Status names one from 30 days before its end. The manual has steps for before and after: once they have expired, all processes restart together.

## Cost

A node whose certificate for clients has expired does not start.

## Tests

`TestACertificatesEndIsAnnouncedAndThenRefused`, in `config`.
