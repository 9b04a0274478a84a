# An import never cut over from a source with an idle timeout

**Found by** a model, testing import and export.

**How it showed.** It walked the source again and again.

**Cause.** Nothing was sent on the tracking connections during a walk, so the source closed them.

**Fix.** Each is pinged every 300 ms. Once the cut-over is asked for, the import starts again at most ten times.

**Cost.** A few pings a second for each primary.

**Test.** `TestAnImportDoesNotHang`, and `test/faults/import/follow_never_cuts_over_from_an_idle_source.py`.
