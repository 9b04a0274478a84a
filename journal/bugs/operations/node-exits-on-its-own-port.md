# A node exited because its own port was in use

Found by a model, testing the operator's tools.

## How it showed

Once, just after converting its data, a node exited with `address already in use`. It did not repeat in 448 starts.

## Cause

While a node opens its folder, a stand-in serves operators on the clients' port. `Serve` closed that listener from another goroutine, and could return before the close had ended. A second `Close` does not wait for the first.

## Fix

`Serve` waits for the close.

## Cost

None.

## Tests

`TestServeReturnsOnlyOnceItsPortIsFree`, in `server`.
