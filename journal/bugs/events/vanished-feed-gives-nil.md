# A feed that was gone gave nil

A model noted it [while mending feeds](feed-silent-after-an-order.md). After a `DROP` or a whole restore, an `XREAD` got `GAP` only with an ID that the feed had given. With one made from a date it got nil, as if nothing had changed.

**Cause.** Nothing was left to show that the key had been a feed's.

**Fix.** A [dropped stream leaves a note](repeated-create-has-no-snapshot.md), and a whole restore stores one for each stream that it leaves out. Any ID but `0` then gives `GAP`.

A restore to before the feed's creation has no trace of it, and cannot tell its key from an application's own stream. Only the feed's own IDs give `GAP` there. No server can do better: the backup is the same whether the key later became a feed's or the application's, and in the second case nil is the right answer. The reader gets `GAP` once the feed is created again. `TestADateGivesAGapAfterARestoreToBeforeTheFeed` is expected to fail.

**Tests.** `TestAPlainReaderOfAFeedThatIsGoneGetsAnError` and `TestAFeedThatARestoreLeavesOutGivesAnyReaderAnError` in `internal/redis/command`.
