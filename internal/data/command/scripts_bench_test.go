package command

import (
	"testing"
)

// BenchmarkScriptedCheckout has the same checkout as HS.DO and as a script.
func BenchmarkScriptedCheckout(b *testing.B) {
	const source = `
		if tonumber(redis.call('get', KEYS[1]) or 0) < tonumber(ARGV[1]) then return redis.error_reply('ABORTED too little') end
		local balance = redis.call('decrby', KEYS[1], ARGV[1])
		redis.call('set', KEYS[2], ARGV[2])
		redis.call('del', KEYS[3])
		return balance`
	scripted := program(Atomic, "eval source 3 {p}balance {p}order {p}cart 3 kettle")
	scripted.Commands[0][1] = []byte(source)
	for name, p := range map[string]*Program{
		"HS.DO":  program(Atomic, "hs.require {p}balance >= 3; decrby {p}balance 3; set {p}order kettle; del {p}cart"),
		"script": scripted,
	} {
		b.Run(name, func(b *testing.B) {
			h := newHome(b)
			h.check("set {p}balance 1000000000000", "+OK")
			for b.Loop() {
				h.write(p)
			}
		})
	}
}
