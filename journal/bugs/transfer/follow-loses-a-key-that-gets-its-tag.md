# A following import lost a key that was renamed to its tagged name

**Found by** a model, testing import and export.

**How it showed.** `RENAME cart:42 cart:{42}` under `--tag` deleted the cart for good.

**Cause.** The first key to get a name kept it, even when it was gone.

**Fix.** At most two keys can get one name, and both can be worked out from it. So the unit of work is the name, and both are read each time. The one that already has the tag wins.

**Cost.** Two reads of the source for each tagged key, or one more pass over a file.

**Test.** `TestAnImportsVerdictIsTrue`, and `test/faults/import/follow_loses_a_key_that_gets_its_tag.py`.
