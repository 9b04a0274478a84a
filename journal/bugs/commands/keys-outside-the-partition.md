# Only the command table kept a program in its partition

**Found by** a model, reading for places where safety rests on one mechanism. No command was known to stray. One whose key positions were wrong would have written another partition's key, outside that one's lane.

**Fix.** A key's partition is compared with the program's as the key is opened, and a program that strays is refused whole.

**What failed.** The first form refused the directory's writes, as a reserved partition's name is not its keys' tag. Thirty seeds had passed, and a scripted move of a cell showed it.

**Test.** `TestConfinedProgramTouchesOnlyItsPartition`.
