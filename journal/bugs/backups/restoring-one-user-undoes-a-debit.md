# Restoring one user undid a debit, and not its credit

**Found by** a model, listing the manual's warnings.

**The problem.** A buyer who was restored to before a payment got the money back, and the seller kept it too. A seller who was restored lost it. Both restores reported success.

**The cause.** A restore of chosen users never looked at their sends.

**The fix.** A send is any command, so the store knows neither its inverse nor which key paid for it. To take the seller back too would undo other buyers' payments. So the restore leaves such a user alone, names them, and fails, unless it is given `--break-sends`.

A sender already had a counter. Now a receiver's advances too. The write that restores or fences a user has their home compare that with the backup's, so no send can come in between.

v0.7.0 advances no receiver's counter, and knows no such step. So if the backup's copy is in format 6, the restore first captures the chosen users, as an export does, and compares all their records of sends.

**What was not built.** The home could compare the records that a receiver keeps for each sender, in any format. Those are sorted by a hash, so that would scan a whole slot for each user. The backup's later log could tell too, but it may end before the send.

**The cost.** Each delivery writes one more small record, and each receiver keeps one. A user with later sends needs the flag even for keys that no send has touched, or when both sides are chosen. So does one who is new to another cluster, if a send of theirs was on its way, or a given-up restore has left them half written without their counter. At first all who had ever had a send did, which broke the way to finish such a restore (`given_up_restore_leaves_out_all_senders.py`). A moment in format 6 takes a reading of the chosen users' shards.

**Before `finish-upgrade`,** a send could come between the capture and the user's write. So [the flag is always needed there](restore-amid-an-upgrade.md).

**Tests.** `TestRestoringOneUserKeepsTheTotalOfTheirSends`, `TestADigestOfSendsChangesWithEachInFormat6`, and `restore/restored_buyer_gets_money_back.py`, also with `--old`.
