# Lua's powers and logarithms were less exact than C's

A model found it, testing rights and scripts, with `test/faults/access/powers_and_logarithms_are_less_exact.py`. `math.floor(27^(1/3))` was 2, and `math.floor(math.log10(1e15))` was 14.

**Cause.** The interpreter uses Go's functions, which can be several units off in the last place.

**Fix.** Powers, logarithms and angles are worked out in double-double arithmetic, and rounded once. The interpreter has no hook for `^`, so the meter wraps its left operand. A translation of C's library would have been a very large dependency.

Against Valkey on glibc, 1 of 1,500 random powers differed, no natural logarithm or exponential, and up to 6 of each kind of angle. `log10` differed in 106, and 10 whole powers of 1,769 did, such as `10^23`. Those should be where glibc does not round to the nearest, or breaks a tie otherwise, which was not checked. The hyperbolic functions are still Go's.

**Cost.** Each such call sums a series, and so is slower.

**Test.** `TestNumbersAreAsInC` in `internal/redis/script`.
