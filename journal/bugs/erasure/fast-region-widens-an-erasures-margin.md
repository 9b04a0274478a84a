# Another region's fast clocks widen an erasure's margin

Open. **Found by** `events/wrong_clocks_reorder_erasures_in_a_right_region.py`, in its first runs on two fixes together.

**How it showed.** Two nodes of west were 0.8 s fast. In east, whose clocks were right, 8 and 11 of 84 sends failed with `ERASED`, though they came 2.1 s after the erasure's reply. With right clocks none of 352 did. No erased user got a key again, and a send that fails goes back to its sender, so nothing is lost.

**Cause,** by reading. A send fails up to [2 s after the tombstone](send-revives-an-erased-receiver.md#clocks-that-differ). A tombstone is dated no earlier than the shard's horizon, so that it follows the user's writes at a former home. That horizon covers all of the shard's users, so a fast region moves it for those who have never been there. The margin can thus grow to 4 s.

**Not tried.** The horizon could be left out for a partition that has never moved, but one that has given up its header looks the same. The tombstone could also keep its home's own date for sends, which takes a new field.

**Test.** That script is expected to fail. It still prints how many erased users have a key again, which must be none.
