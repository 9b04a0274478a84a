# An export wrote dates that no parser reads

**Found by** a model, testing import and export.

**How it showed.** `expires_at` had years of five to nine digits.

**Cause.** RFC 3339 ends with the year 9999, and expiries do not.

**Fix.** A later date is written as that year's last moment.

**Cost.** JSON loses the exact value. `--format resp` keeps it.

**Test.** `TestTheLatestExpiryIsADate`.
