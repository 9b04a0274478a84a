# A read passed its connection's write, as that was handed back

**Found by** one model by reading, and shown by another on real processes. A drained region fell behind in its own lane, and left its calls to the stand-in. A connection that had sent `INCR` and some `GET`s got 20, and then 20, 20, 19, 20.

**Cause.** The leader handed its held calls back before it withdrew its view. Each left the table of busy streams, so another thread answered that connection's next read from the local copy. The gateway then sent the write on, behind it.

**Fix.** A serving term's view goes first. The router also [refuses a returned call that was overtaken](../operations/reads-out-of-order.md).

**Cost.** None.

**Test.** `TestNoReadIsServedWhileCallsAreHandedBack` reads in the very instant of the return.
