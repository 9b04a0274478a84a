package command

// The server answers these commands itself, except inside a transaction.

func ping(r *Runner, args [][]byte) error {
	switch len(args) {
	case 1:
		return r.status("PONG")
	case 2:
		return r.bulk(args[1])
	}
	return errArity(r.command.Name)
}

func echo(r *Runner, args [][]byte) error { return r.bulk(args[1]) }

// unwatch has nothing to do: EXEC checked the watches before it began.
func unwatch(r *Runner, _ [][]byte) error { return r.ok() }
