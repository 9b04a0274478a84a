# A wrong password got in, and locked the right one out

**Found by** a model, testing access on real processes. The first sign-in after a start had the password plus a zero byte. It passed, and the right password then failed until a restart.

**Cause.** HMAC pads a short key with zeros, and replaces a long one with its SHA-256, so PBKDF2 gives those strings the same hash. The node then remembered a digest of what was *sent* as the only right one.

**Fix.** A password of up to 64 bytes may not end in a zero. The hash of a longer one is marked, and admits no short string. The remembered digest takes the password as HMAC's key too, so nothing that passes the slow hash can lock it out.

**Cost.** A password that did end in a zero byte must be sent without it.

**Still open.** A long password's hash from an earlier release cannot show that it is one. A node learns that when the password is first used there, and refuses the digest from then on. Before that no fix is possible: the hash is, bit for bit, that of a user whose password is those 32 bytes. We tried refusing all strings of 29 to 32 bytes that are not UTF-8, and took that out, as it locked out such users at their upgrade.

**Tests.** `TestAStringWithThePasswordsHashNeitherGetsInNorLocksItOut` and `TestFormerHashesStillAdmitTheirPasswords`. `TestAFormerHashNeverAdmitsALongPasswordsDigest` is expected to fail.
