# A running node exited on damage in its log

**Found by** the tests of [bad disks](../../decisions/bad-disks.md). A leader that read an old entry back for a member met a flipped bit, and exited. Without a service manager it stayed down, although every other member was sound.

**Cause.** Only a start works out what a hole has cost each replica, so a failed read was fatal.

**Fix.** The node hands over its cells, stops in good order, and starts again within its process. Meanwhile the entry counts as released, which every reader of the log already allows for.

**Cost.** Its clients' connections are closed, as in any planned restart.

**Test.** `TestANodeThatMeetsDamageInItsLogStaysUp`.
