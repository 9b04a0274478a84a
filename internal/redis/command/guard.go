package command

import "fmt"

func require(r *Runner, args [][]byte) error {
	bound, ok := parseInt(args[3])
	if !ok {
		return errNotInteger
	}
	_, n, err := r.openCounter(args[1])
	if err != nil {
		return err
	}
	var holds bool
	switch string(args[2]) {
	case "=":
		holds = n == bound
	case "!=":
		holds = n != bound
	case "<":
		holds = n < bound
	case "<=":
		holds = n <= bound
	case ">":
		holds = n > bound
	case ">=":
		holds = n >= bound
	default:
		return replyError("ERR HS.REQUIRE's comparison must be one of = != < <= > >=")
	}
	if !holds {
		return replyError(fmt.Sprintf("ABORTED %s is %d, not %s %d", quote(args[1]), n, args[2], bound))
	}
	return r.ok()
}
