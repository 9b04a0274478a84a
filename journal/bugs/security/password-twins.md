# A wrong password got in, and locked the right one out

**Found by** a model, testing access on real processes. The first sign-in after a start had the password plus a zero byte. It passed, and the right password then failed until a restart.

**Cause.** HMAC pads a short key with zeros, and replaces a long one with its SHA-256, so PBKDF2 gives those strings the same hash. The node then remembered a digest of what was *sent* as the only right one.

**Fix.** A password of up to 64 bytes may not end in a zero. The hash of a longer one is marked, and admits no short string. The remembered digest takes the password as HMAC's key too, so nothing that passes the slow hash can lock it out.

**Cost.** A password that did end in a zero byte must be sent without it.

**Hashes of earlier releases.** A long password's hash from v0.5.0 cannot show that it is one: it is, bit for bit, that of a user whose password is those 32 bytes. v0.6.0 learned the kind when the password was first used at a node, which left a gap after each start. We also tried refusing all strings of 29 to 32 bytes that are not UTF-8, and took that out, as it locked out such users.

So now every hash says its kind, and a node does not start on one that does not. A new name for the scheme would have been the plain way, but v0.6.0 refuses unknown names, so each node would have needed one file for the upgrade and another for the way back. The mark is therefore a prefix of the salt, which v0.6.0 takes for part of the salt. Operators hash their passwords again once, before they upgrade, and `node --check` tells them so.

**Tests.** `TestAStringWithThePasswordsHashNeitherGetsInNorLocksItOut` and `TestAHashThatDoesNotSayItsPasswordsKindIsRefused`.
