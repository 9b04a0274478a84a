# The examples of the clients' page failed after the README's commands

**Found by** a model, following the manual.

**How it showed.** Each died of `ONCE id was already used`.

**Cause.** Both pages placed order 7 of the same user, one for a teapot and one for a kettle.

**Fix.** The README places order 1, and leaves enough of the balance for the kettle.

**Test.** `test/faults/clients/examples_reuse_the_readme_id.py` runs both pages as they are printed.
