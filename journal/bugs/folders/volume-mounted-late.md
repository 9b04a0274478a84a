# A volume that was mounted a second late brought deleted keys back

**Found by** a model, testing the log and the folders on real processes.

**How it showed.** One node started before its volume was mounted, and before its peers. It took the folder for empty, and later wrote a copy into the real one, on top of the old keys. After its next restart 101 of 300 deleted keys were served again, and writes carried them to the other region.

**Cause.** The node reads its folder once, and then follows paths for as long as it runs. After a mount they lead to another folder.

**Fix.** Package `anchor` holds the folder, `store` and `log` open. Whatever follows a path first checks that each still leads to the same folder, and checks again before it uses what it found. If not, the node exits, and its next start reads the real folder. The steward's look at the free space does the same ten times a second, so a node with nothing to write notices too.

A mount can still fall between a check and the system call that follows it. That one call may then spoil a file of the real folder, which is damage to one disk like any other: the node stops before it makes a second.

**What lost.** Opening everything relative to the held folders would close that gap, but Pebble's file system takes only paths, and `/proc/self/fd` is Linux's alone.

**Cost.** Three calls of `stat` for each file that is opened to be read, and six for each that is made, renamed or removed.

**Tests.** `TestNothingReachesAFolderThatWasSwappedIn` and `TestAVolumeThatIsMountedLateIsLeftAlone`.
