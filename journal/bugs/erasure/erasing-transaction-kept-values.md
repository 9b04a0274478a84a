# An erasing transaction kept the values that it had read

A model found it, going through the manual's warnings. `HS.DO {ann} ONCE e1 RUN GET address:{ann}, HS.ERASE {ann}` stored its reply, and a repeat gave the erased address for a day. The Go client gives every write an id.

**Cause.** An erasure voids the replies of earlier ids. Its own has to stay, so that a repeat erases nobody who has come back.

**Fix.** Under an id, `HS.ERASE` fails the whole transaction if any command but a guard or a send has come before it. That is checked as the commands run, so it covers scripts, and `pcall` cannot catch it. Writes count too, as `GETDEL`, `INCR` and many others reply with data, and whatever they write is about to be erased. Commands after the erasure are allowed, as they can see nothing of what it has erased.

To store the reply without its values would make a repeat differ from the first answer, which `ONCE` promises never to happen.

**Cost.** A program that read and erased in one transaction now reads first, and guards the erasure with `HS.REQUIRE`.

**Tests.** `TestAnErasureStoresNoValueInItsReply` and `events/erasing_transaction_keeps_values.py`.
