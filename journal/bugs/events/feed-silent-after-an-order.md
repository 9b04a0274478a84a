# A feed was silent after an order that gave up data

**The problem.** Reading the relay showed five ways in which `declare-lost` or `start-empty` broke a feed with no error:

| The shard lost | Then |
|---|---|
| Writes that a stream had | Readers kept changes that were undone. |
| A stream's last entries | Other shards had gone past them. One with a batch under way got `EARLY` for ever. |
| A whole stream | Appends took it for dropped, and succeeded. |
| Its catalogs | It never logged a change again. |
| The master catalog | Versions began again at 1, so lanes ignored the next `HS.FEED CREATE`. |

A second `start-empty` can also draw a lower epoch than the first, so that a stream's cursor covers all of the new history.

**The fix.** A cell already records the date of such an order, to end older sessions. A shard's progress now has the last date that its feeds know of. While that is behind, its relay puts back the latest catalog, has each stream record a gap or open again, and then stores the date. A batch that is sent again no longer waits for those that were confirmed.

Comparing cursors would give a gap only where something was lost, and none after an order that only moved folders. But the records to compare are among what may be lost. Sessions make the same choice.

**Tests.** `TestAnOrderThatGivesUpDataGivesFeedsAGap` simulates two regions that are declared lost. `TestAStreamGoesOnAfterDataIsGivenUp` has the lost stream, the lower epoch and the master, as single steps. Nothing simulates one shard of several that starts empty.

The operator in `TestEventsUnderFaults` gives such orders in about a fifth of the seeds, and gives up no confirmed write. Its consumers now get `GAP` there. So the test reads those streams again with `XRANGE`, and checks them as before.

**A restore of folders** was silent too, as it is no order. A stream now notes the founding, and records a gap at the first append or check under another, which is within a second. Using the repair above would have given one gap for each shard. `TestTheManualsRestore` checks it on real processes.

**A feed that is wholly gone** gave a plain `XREAD` nil, as any missing key does. After a whole restore, the cluster has no trace of the feed, so only the reader's ID can show it. An error for any missing key named like `feed:{user:42}` would break applications that have such streams of their own. So a feed's sequence numbers now begin at a billion, and the error needs both that and the name. It costs up to nine bytes for each ID in a reply. A reader that makes up its ID from a date still gets nil, until the feed is created again. `TestAPlainReaderOfAFeedThatIsGoneGetsAnError` failed before.

The longer IDs changed the course of a simulated seed, and showed a mistake in its audit. When one shard ran out of log, the audit also blamed a relay of another, whose count had risen 30 s earlier for an order. It now notes the counts after each order too.
