# The test of asynq waited for a job that asynq had left active

**How it showed.** `TestAsynqCancelsJobsWhileItsHomeDies` timed out once in a whole run, and was stuck in one of about twenty more. Its queue then had one active job, two archived ones, and nothing running.

**A wrong guess** was that the worker's subscription had gone silent after the takeover.

**Cause.** The test kills the home just as the third job ends, so the write that archives that job can fail. asynq 0.26 repeats it with a context that it has already cancelled, and so never succeeds. It recovers the job 60 to 120 s later. The test enqueued another only once none was active. Any server that fails that one write would do the same.

**Fix.** The test enqueues whenever none is pending or running, and the worker takes one job at a time. It still needs three cancellations after the death. Twelve runs passed. A second reader noted that nothing checked the archiving after the death any more, so it now does.
