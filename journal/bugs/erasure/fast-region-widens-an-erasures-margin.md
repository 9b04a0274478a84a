# Another region's fast clocks widened an erasure's margin

**Found by** `events/wrong_clocks_reorder_erasures_in_a_right_region.py`, in its first runs on two fixes together.

**How it showed.** Two nodes of west were 0.8 s fast. In east, whose clocks were right, 8 and 11 of 84 sends failed with `ERASED`, though they came 2.1 s after the erasure's reply. With right clocks none of 352 did. A send that fails goes back to its sender, so nothing was lost.

**Cause.** A send fails up to [2 s after the tombstone](send-revives-an-erased-receiver.md#clocks-that-differ). A tombstone is dated no earlier than the shard's horizon, so that it follows the user's writes at a former home. That horizon covers all of the shard's users, so a fast region moves it for those who have never been there. A new leader's horizon is 2 s ahead too.

**The same mistake on the other side.** A send is dated after its sender's own tombstone. So one from a tag that had just been erased could be dated 2 s ahead, which used the whole margin up. With the sender's clock 0.8 s fast as well, it **revived an erased receiver**. That was found by asking whether the cure was sound, and shown only in a unit test.

**The fix.** The margin bounds the difference of two clocks, so it is now applied to two clocks' readings. From format 8 a tombstone also stores how far its date is ahead of its home's clock. Without that field it counts as before. A send needs no new field, as its number has always begun with its home's date.

**Rejected.** Leaving the horizon out for a partition that has never moved: one that has given up its header looks the same.

**Tests.** `TestAFastRegionWidensNoErasuresMargin` and `TestASendThatFollowsItsSendersErasureRevivesNoErasedReceiver` failed before. `TestASlowerHomeNarrowsNoErasuresMargin` guards a repeated erasure. In one run of the script none of 279 sends failed, and none of 1,070 users was revived. With `--only-revivals`, it checks for the latter alone.
