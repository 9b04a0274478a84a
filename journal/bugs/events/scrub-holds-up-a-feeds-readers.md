# A scrub held up a feed's readers

**How it showed.** [The recorder](../../reviews/watches-splits-and-restores.md#the-recorder) had `XREADGROUP` and `XACK` refused after 1.4 s, with "large or long requests", around a cut link and always for one stream.

**Wrong guesses.** That calls came late around the cut, with too little time left to run in the background. And that a burst of them had queued up. The cut had nothing to do with it: the recorder forbids refusals only while a link is cut, and they came at other times too.

**Finding it.** A log of each parked call that was refused showed them all behind one run in the background. Its stack was in the scrub that follows an erasure. In a run of 65 s on a crowded host, four steps took 0.6 to 1.5 s.

**Causes.**

- A step went through 10,000 entries however long that took, and the stream's other calls waited behind it.
- It looks up each entry's partition among the erasures, which reads the tree's upper pages again. Once a slot has been rewritten or has dropped members, a detached transaction must search its view for each. That opens an iterator over every table and copies the page, some 60,000 times for a step.

**Fixes.** A step ends after 25 ms, as a delivery of sends does. A scrub that would then miss its hour hurries, as before. And a transaction remembers up to 256 records that it has found in its view, which serves any long command on a large collection.

**Tests.** `TestAScrubThatIsSlowGoesOnInItsNextStep` and `TestADetachedTransactionSearchesItsViewOnceForAName`.
