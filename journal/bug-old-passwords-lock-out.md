# Clients with an old password locked the others out

Found by a model, testing access.

## How it showed

After a restart, 40 clients that retried an old password kept the operator from signing in.

## Cause

Each wrong password held the node's one turn at the slow hash for half a second.

## Fix

A wrong password holds only its own user's turn for that long, and the node's just while it is hashed. Each user's last 256 wrong ones are remembered, by their fast digests, and need no turn.

A flood of ever new guesses still delays that one user's first sign-in after a start. Nothing tells those from the right password but the hash.

## Cost

Guesses at many users at once can take up to one core, until each has signed in.

## Tests

`TestWrongPasswordsLockNobodyOut`, in `server`.
