package store

// Relocate returns effects in which each key of Records has the space and the key that place
// gives it, which is told no value for a deletion. If the key may be in the other tier
// already, it is deleted from there. Malformed effects are left for Apply to refuse.
func Relocate(effects []byte, place func(key, value []byte) (Space, []byte), mayExist bool) []byte {
	relocated := make([]byte, 0, len(effects))
	for rest := effects; len(rest) > 0; {
		slot, body, after, ok := cutTransaction(rest)
		if rest = after; !ok || !wellFormed(body) {
			return effects
		}
		relocated = appendTransaction(relocated, slot, func(buf []byte) []byte {
			for _, r := range records(body, 0) {
				if r.space() != Records {
					buf = append(buf, r...)
					continue
				}
				space, key := place(r.key(), r.value())
				if mayExist {
					buf = appendRecord(buf, opDelete, Records+History-space, key, nil)
				}
				buf = appendRecord(buf, r.operation(), space, key, r.value())
			}
			return buf
		})
	}
	return relocated
}
