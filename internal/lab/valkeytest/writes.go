package valkeytest

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
)

// Writes has every kind that Valkey can make. A capital after % stands for a key, most likely of that type, and K for any.
// %n is a small number, %m a member, %g a group, %i an entry's ID, and %t a time to live in milliseconds.
var Writes = Forms(`SET %S %m; SET %S %n PX %t; SET %S %m KEEPTTL; SETNX %S %n; PSETEX %S %t %m; MSET %S %m %S %n; MSETNX %S %m
GETSET %S %m; GETDEL %S; GETEX %S PX %t; GETEX %S PERSIST; APPEND %S %m; SETRANGE %S %n %m; INCR %S; DECRBY %S %n; INCRBYFLOAT %S 0.5; DELIFEQ %S %m
SETBIT %S %n 1; BITFIELD %S INCRBY u8 %n 3; BITOP XOR %S %S %S; PFADD %P %m; PFCOUNT %P; PFMERGE %P %P
DEL %K; UNLINK %K; PEXPIRE %K %t; PERSIST %K; RENAME %K %K; RENAMENX %K %K; COPY %K %K REPLACE; COPY %K %K DB 1; MOVE %K 1; SORT %L ALPHA STORE %L
HSET %H %m %n; HSET %H %m %m %m %n; HSETNX %H %m %n; HDEL %H %m; HINCRBY %H %m %n; HINCRBYFLOAT %H %m 1.5; HGETDEL %H FIELDS 1 %m
HPEXPIRE %H 1 FIELDS 1 %m; HSETEX %H PX %t FIELDS 1 %m %n; HGETEX %H PERSIST FIELDS 1 %m; HPERSIST %H FIELDS 2 %m %m
LPUSH %L %m %m; RPUSH %L %m %n; RPUSHX %L %m; LPOP %L; RPOP %L 2; LSET %L 0 %m; LINSERT %L BEFORE %m %n; LREM %L 1 %m; LTRIM %L 0 %n
LMOVE %L %L LEFT RIGHT; LMPOP 2 %L %L LEFT; BLPOP %L 0.001; BLMOVE %L %L RIGHT LEFT 0.001
SADD %E %m %n; SADD %E %n; SREM %E %m; SPOP %E; SMOVE %E %E %m; SUNIONSTORE %E %E %E; SINTERSTORE %E %E %E; SDIFFSTORE %E %E %E
ZADD %Z %n %m -inf %m; ZADD %Z -0 %m; ZINCRBY %Z 0.1 %m; ZREM %Z %m; ZPOPMIN %Z; ZMPOP 1 %Z MAX; BZPOPMAX %Z 0.001; ZREMRANGEBYSCORE %Z 0 %n
ZREMRANGEBYRANK %Z 0 0; ZUNIONSTORE %Z 2 %Z %E; ZINTERSTORE %Z 2 %Z %Z; ZDIFFSTORE %Z 2 %Z %Z; ZRANGESTORE %Z %Z 0 %n
GEOADD %Z %n %n %m; GEOSEARCHSTORE %Z %Z FROMLONLAT 1 1 BYRADIUS 900 km
XADD %X %i %m %n; XADD %X %i f %m; XADD %X MAXLEN %n %i f %m; XDEL %X %i; XTRIM %X MAXLEN %n; XSETID %X %i; XGROUP CREATE %X %g 0 MKSTREAM
XGROUP CREATE %X %g $; XGROUP SETID %X %g %i; XGROUP SETID %X %g 0 ENTRIESREAD 0; XGROUP DESTROY %X %g; XGROUP CREATECONSUMER %X %g %m
XGROUP DELCONSUMER %X %g %m; XREADGROUP GROUP %g %m COUNT 2 STREAMS %X >; XREADGROUP GROUP %g %m NOACK COUNT 1 STREAMS %X >
XREADGROUP GROUP %g %m STREAMS %X 0; XACK %X %g %i %i %i; XCLAIM %X %g %m 0 %i %i FORCE; XAUTOCLAIM %X %g %m 0 0 COUNT 1`)

var placeholder = regexp.MustCompile(`%.`)

// Forms splits a text of commands at its semicolons and line ends.
func Forms(text string) []string { return strings.Split(strings.ReplaceAll(text, "\n", "; "), "; ") }

// RandomWrite fills in one of some forms, with keys that have a prefix.
func RandomWrite(random *rand.Rand, forms []string, prefix string) (words []any) {
	for word := range strings.FieldsSeq(forms[random.IntN(len(forms))]) {
		words = append(words, placeholder.ReplaceAllStringFunc(word, func(kind string) string {
			switch kind = kind[1:]; kind {
			case "n":
				return fmt.Sprint(random.IntN(10))
			case "m":
				return []string{"", "a", "b", "7", "\xff\x00", strings.Repeat("long", 50)}[random.IntN(6)]
			case "g":
				return fmt.Sprint("g", random.IntN(2))
			case "i":
				return fmt.Sprint(1+random.IntN(12), "-0")
			case "t": // so that no key expires just as the test compares
				return fmt.Sprint([]int{1, 20, 3_600_000, 7_200_000}[random.IntN(4)])
			case "K":
				kind = string("SPHLEZX"[random.IntN(7)])
			}
			return fmt.Sprint(prefix, kind, random.IntN(12))
		}))
	}
	return words
}
