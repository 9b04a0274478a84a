# A drain made ioredis run pipelines twice

**Found by** a model, testing clients, after `TestRefusalsRepeatAndReorderNothing` had failed on a host that stalled.

**It showed as** up to 122,285 `INCR`s that ran twice, with no error for their callers, when a node with over 2 s of ioredis's backlog was drained or stopped.

**Cause.** A node without slots was left out of the map. ioredis then ends its side of that connection, destroys it 2 s later, and sends again each pipeline that had no reply. The node went on running them.

**Fix.** ioredis's map lists every node that is up, and one that has been taken for down for 15 s more. If ioredis ends its side all the same, the node starts nothing more for slots that it has lost.

**Cost.** After a crash, a request for the map may try the dead node first, which takes up to a second. Writes that a program leaves unawaited as it disconnects are refused if their slot has moved.

The test that failed had a fault too. It noted a pipeline's numbers only after a known outcome, and called any other number a repeat. It now notes them first.

**Tests.** `TestIoredisKeepsTheNodesThatHaveNoSlots`, `TestANodeThatIsDownStaysListedForAWhile`, `TestNothingStartsThatIoredisIsAboutToSendAgain` and `clients/drain_repeats_a_busy_ioredis_pipeline.py`.
