# A sent script that failed stalled its receiver

A model found it, trying to break [the fix for failed scripts](failed-script-keeps-its-debit.md), with `test/faults/events/failed_sent_script_stalls_its_receiver.py`. No release had it. When a sent script with a send of its own failed, other payments to its receiver waited for ten seconds. If its error began with `EARLY`, they never went on.

**Cause.** The record of a broken payment was cleared before each send, and not after it. So that of a parcel's last send undid the whole delivery.

**Fix.** It is cleared after each send.

**Test.** `TestAScriptsPaymentIsAllOrNothing` always had a sound send after the failing one. It now delivers that one alone too.
