# `nodes drain` exited on one `TRYAGAIN`

**Found by** a model, pausing nodes during a drain. The drain itself went on.

**Cause.** A node that has stood still refuses the requests that waited meanwhile. The operator's commands took that for a failure, even when they were only asking for progress.

**Fix.** Every operator's request is tried five times, as `TRYAGAIN` means that it has not run.

**Test.** `TestAQuestionOutlastsAPauseOfItsNode`.
