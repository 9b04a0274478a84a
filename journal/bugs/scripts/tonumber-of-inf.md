# `tonumber('inf')` was nil

A model found it, testing scripts, with `test/faults/scripts/tonumber_of_an_infinite_score.py`. A script that only raises scores took an infinite one for a missing member, and lowered it.

**Cause.** The interpreter leaves out the parts of C's `strtod` that it thinks unportable: `inf`, `nan` and hexadecimal fractions.

**Fix.** `tonumber` and Homestead's own library functions read those. So does arithmetic, through metamethods of strings. The cost is that an error in arithmetic with a string gives its line and the type, but no variable's name.

`string.format`, the bounds of `for` and the rest of `math` were missed at first. They now convert likewise, which costs a call for each bound of a loop.

Two lesser differences went with it: `1e-7` reached a command as `1e-07`, and `struct.unpack` took no size from a string.

**Test.** `TestNumbersAreAsInC` in `internal/redis/script`.
