# Clients with an old password locked the others out

Found by a model, testing access.

## How it showed

After a restart, 40 clients that retried an old password kept the operator from signing in.

## Cause

Each wrong password held the node's one turn at the slow hash for half a second.

## Fix

A wrong password holds only its own source's turn for that long, and the node's just while it is hashed. A source is a user at one address, and connections that have failed before count apart from those that have not. The first fix had one turn for each user, which ever new guesses from anywhere could hold. Each user's last 256 wrong ones are remembered, by their fast digests, and need no turn.

**Still open.** Ever new guesses delay a first sign-in after a start if each has a new connection from the user's own address, or if they come from enough addresses to keep the hash busy. Nothing then tells those from the right password but the hash. Keeping the fast digest across starts would close that, and give whoever reads the disk a fast way to guess.

## Cost

Guesses at many users, or from many addresses, can take up to one core, until each user has signed in.

## Tests

`TestWrongPasswordsLockNobodyOut` and `TestEverNewGuessesDelayNoOtherSource`, in `server`. `TestGuessesFromTheSameSourceDelayNobody` is expected to fail.
