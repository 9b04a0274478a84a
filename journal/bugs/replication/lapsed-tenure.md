# With two regions dark, a blip stopped the other two

**Found by** a model, testing replication. The link between the two live regions was cut for 1.5 s, and all their users were refused from then on.

**Cause.** A tenure ends when its lease runs out. The same leader's only way back was a takeover, which needs all regions but one. A new leader would simply have gone on.

**Fix.** The same leader goes on too, if its epoch is not sealed, some cell is in touch again, and too few are for a takeover. It first waits for its last tenure's entries to be committed, or two entries could share a point.

Going on as soon as the first cell was back forestalled takeovers after an ordinary cut, and a script with thin links then took too long. So it gives the others 350 ms.

**Cost.** None.

**Test.** `TestTwoRegionsGoOnAfterABlipWhileTheRestAreDark`.
