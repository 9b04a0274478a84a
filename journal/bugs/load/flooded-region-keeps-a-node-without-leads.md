# A flooded region kept a node without leads

**Found by** the test of planned steps with `-every-step`. A node that was drained and added again under bulk loads got no lead in two minutes.

**Cause.** Logging each condition of a lead's return showed it at once. All four nodes were saturated and busy, with delays of 10 to 19 ms, and the returning one used no more than the holder. Its own clients had stayed through the drain. A lead never went to a busy member, so that nodes which starve each other pass none round. A restart did not show it, as the leads were back before the clients.

**My wrong guess** was a rest that had grown too long. The node was not resting.

**Fix.** A saturated holder returns a lead to a saturated planned node, if that leads next to nothing, is warm, has not lately given the lead up, and fares no worse. Every other rule wants a taker with room, so none can undo this.

A node that is saturated while the holder is not still gets no lead, as it would serve it worse.

With the fix, one run on a very crowded host got through all sixteen steps. It still failed, as one write of ioredis's cluster client had run out of order in an earlier step. That has not been traced.

**Test.** `TestANodeOfAFloodedRegionGetsItsLeadsBackOnce`.
