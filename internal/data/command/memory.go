package command

var memoryArities = map[string]int{"usage": -3, "help": 2}

// memory is MEMORY USAGE. It gives the bytes that one replica stores for a key, before compression.
func memory(r *Runner, args [][]byte) error {
	const defaultSamples = 16
	samples := int64(defaultSamples)
	switch sub, err := r.subcommand(args, memoryArities); {
	case err != nil:
		return err
	case sub == "help":
		return r.help()
	case len(args) == 5 && is(args[3], "samples"):
		var ok bool
		if samples, ok = parseInt(args[4]); !ok {
			return errNotInteger
		} else if samples < 0 {
			return errSyntax
		}
	case len(args) != 3:
		return errSyntax
	}
	o := r.open(args[2])
	if !o.exists {
		return r.null()
	}
	r.value = o.append(r.value[:0])
	return r.count(hashBytes + len(o.key) + len(r.value) + o.spreadBytes(samples))
}

// spreadBytes estimates what a value has outside its record, from some of its members, or from all if that is zero.
func (o *object) spreadBytes(samples int64) int {
	if !o.spread() {
		return 0
	} else if o.kind == stringKind {
		return o.count
	}
	var seen, bytes int64
	for e := range o.all {
		size := int64(len(e.name) + len(e.value) + 2)
		if o.kind.ordered() {
			bytes += size
		}
		if !o.kind.hasEnds() { // a sorted set has each member in a bucket as well
			bytes += size + idBytes + 1 + hashBytes
		}
		if seen++; seen == samples {
			break
		}
	}
	return int(float64(bytes) / float64(max(seen, 1)) * float64(o.treeCount()))
}
