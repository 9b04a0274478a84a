# A hash without fields stopped an import

**Found by** a model's random test of a following import.

**How it showed.** The import ended with `it is malformed or cut short`, even with `--skip`.

**Cause.** Most likely Valkey 9.1's `COPY` of a hash whose fields have all just expired. That makes an empty hash, which the reader refused in those words.

**Fix.** Such a key is counted, and has nothing to copy. Any other payload that cannot be read is listed.

**Cost.** None.

**Test.** `TestAnImportsVerdictIsTrue`.
