# Certificates expired without notice

Found by a model, testing access.

## How it showed

`--check` passed an expired certificate for clients. Nothing said that peers' had expired, and the manual's rolling renewal then stopped all writes.

## Cause

Only handshakes looked at the date, and connections that are open make none.

## Fix

An expired certificate is refused as it is loaded. From 30 days before its end, status names it and its process logs that daily. A metric has the date. Status alone, which was the first fix, left out gateways and needed somebody to look. A certificate for peers counts as ending with its authority's. The manual has steps for before and after: once they have expired, all processes restart together.

## Cost

A node whose certificate for clients has expired does not start.

## Tests

`TestACertificatesEndIsAnnouncedAndThenRefused` and `TestACertificateEndsWithItsAuthority`, in `config`. `TestACertificatesEndIsLoggedDailyFromAMonthBefore` and `TestACertificatesEndIsAMetric`, in `node`.
