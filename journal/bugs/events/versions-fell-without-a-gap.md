# A key's version fell, with no gap

A model found it, testing feeds. A feed was dropped, and created again with `SNAPSHOT`. Its consumer resumed with no error, and a key's versions went 20, 1, 2. As the manual advises, it skipped what looked like repeats, and so kept an old value. A whole restore did the same, and so does v0.7.0.

**Cause.** A version is the stream's count of entries, which each feed began anew. A lost group [goes on to a snapshot without a gap](snapshot-feed-gives-endless-gaps.md).

**Tried and undone** (commit d5684a13). A feed with `SNAPSHOT` whose name had been used began its count at the date in microseconds. That cured the script, also after a restore and with more streams. Another model then showed two worse bugs. Lua's `cjson` keeps 14 digits, so a consumer's script rounded the versions and skipped half of a feed, with no fault. And where a name's use left no trace, as after an import or a drop by v0.7.0, versions fell from 16 digits to 1, so that a consumer never recovered. Now it does once the new stream has passed the old count.

**Not tried.** The note that a drop leaves could carry the count. That would miss a key that changes streams, and all that came after a restore's moment.

**Fix.** Now [every group that resumes gets a gap](../../decisions/missing-groups.md), and the Go client starts over on all streams at once.

**Tests.** `TestVersionsFallOnlyAfterAGap` and `events/versions_fall_without_a_gap.py`.
