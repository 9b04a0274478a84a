package script

import (
	"errors"
	"runtime"
	"strings"
	"testing"

	lua "github.com/mmcdole/lunar"

	"github.com/homestead-db/homestead/internal/lab/knownbug"
)

// An echoHost answers each command with its last word, taken as RESP.
type echoHost struct{}

func (echoHost) Call(words [][]byte, _ bool) ([]byte, bool) {
	return words[len(words)-1], string(words[0]) != "stop"
}

func (echoHost) Failed(_, _ string) {}

func (echoHost) Permits([][]byte) (bool, error) { return true, nil }

func (echoHost) Restart() bool { return true }

// run returns a script's reply, with spaces for line ends.
func run(tb testing.TB, source string, brief bool) (reply string, stopped error) {
	tb.Helper()
	return runAs(source, Call{Host: echoHost{}, Brief: brief})
}

func runAs(source string, call Call) (reply string, stopped error) {
	s, err := Compiled.Load([]byte(source))
	if err != nil {
		return "-" + err.Error(), nil
	}
	stopped = s.Run(call, func(r *Reply) { reply = string(r.Append(nil, false)) })
	return strings.TrimSpace(strings.ReplaceAll(reply, "\r\n", " ")), stopped
}

func expect(t *testing.T, source, want string) {
	t.Helper()
	if got, err := run(t, source, false); err != nil || !strings.Contains(got, want) {
		t.Errorf("%s: got %.200q and %v, want %q", source, got, err, want)
	}
}

// runaways each need more time or memory than there is.
var runaways = map[string]string{
	"while":                   `while true do end`,
	"repeat":                  `repeat until false`,
	"for":                     `for i = 1, 1/0 do end`,
	"goto":                    `::again:: goto again`,
	"tail calls":              `local function f() return f() end f()`,
	"calls":                   `local function f(n) if n > 0 then f(n-1) f(n-1) end end f(100)`,
	"pcall":                   `while true do pcall(function() while true do end end) end`,
	"xpcall":                  `local function f() while true do end end xpcall(f, f) return 1`,
	"coroutine":               `coroutine.resume(coroutine.create(function() while true do end end)) return 1`,
	"loadstring":              `loadstring("while true do end")()`,
	"load":                    `load(os.clock)`,
	"shadowed tick":           `local _hs = type while true do end`,
	"tables":                  `local t = {} for i = 1, 1/0 do t[i] = {i} end`,
	"doubling in a condition": `local s = 'x' local function f(t) s = t return true end while f(s .. s) do end`,
	"doubling":                `local s = 'x' while true do s = s .. s end`,
	"long concat":             `local s = ('x'):rep(2^23) return #(s` + strings.Repeat("..s", 90) + `)`,
	"nested concat":           `local s, t = ('x'):rep(2^22), {} t['111'] = s return #(s` + strings.Repeat("..t[1 .. 1 .. 1]", 90) + `)`,
	"library calls":           `local s = ('0'):rep(2^23) local f = tonumber ` + strings.Repeat("f(s)", 60_000),
	"garbage":                 `local s = ('x'):rep(2^22) while true do local t = s .. s end`,
	"no loop":                 `local a, b = ('x'):rep(2^23), ('x'):rep(2^23-1) .. 'y' local c ` + strings.Repeat("c=a<b ", 40_000),
	"rep":                     `return #string.rep('x', 2^31-1)`,
	"table.concat":            `local s, t = ('x'):rep(2^20), {} for i = 1, 4000 do t[i] = s end return #table.concat(t)`,
	"separator":               `local t = {} for i = 1, 4000 do t[i] = '' end return #table.concat(t, ('x'):rep(2^20))`,
	"format":                  `local s, t = ('x'):rep(2^20), {} for i = 1, 4000 do t[i] = s end return #string.format(('%s'):rep(4000), unpack(t))`,
	"gsub":                    `local s = ('x'):rep(2^16) return #s:gsub('.', s)`,
	"gsub capture":            `local s = ('x'):rep(2^20) return #s:gsub('.+', ('%0'):rep(4000))`,
	"gsub table":              `local s = ('x'):rep(2^16) return #s:gsub('.', {x = s})`,
	"captures":                `return #{('x'):rep(2^23):match(('('):rep(32) .. '.*' .. (')'):rep(32))}`,
	"pattern":                 `return ('a'):rep(200):find(('a*'):rep(20) .. 'b')`,
	"gmatch":                  `return ('a'):rep(200):gmatch(('a-'):rep(20) .. 'b')()`,
	"sort":                    `local s, t = ('x'):rep(2^23), {} local a, b = s .. 'a', s .. 'b' for i = 1, 2e5 do t[i] = i % 2 == 0 and a or b end table.sort(t)`,
	"wide reply":              `local t = {} for i = 1, 60 do t = {t, t} end return t`,
	"wide JSON":               `local t = {} for i = 1, 60 do t = {t, t} end return cjson.encode(t)`,
	"long JSON":               `local s, t = ('x'):rep(2^20), {} for i = 1, 4000 do t[i] = s end return #cjson.encode(t)`,
	"dense JSON":              `return #cjson.decode('[' .. ('[],'):rep(2^22) .. '1]')`,
	"wide msgpack":            `local t = {} for i = 1, 8 do t[i] = t end return cmsgpack.pack(t)`,
	"long struct":             `local s, t = ('x'):rep(2^20), {} for i = 1, 4000 do t[i] = s end return #struct.pack(('s'):rep(4000), unpack(t))`,
	"long command":            `local s, t = ('x'):rep(2^20), {} for i = 1, 4000 do t[i] = s end redis.call(unpack(t))`,
	"many commands":           `while true do redis.pcall('x', '-ERR no\r\n') end`,
	"error's string":          `error(setmetatable({}, {__index = function() while true do end end})[1])`,
}

func TestRunawaysAreStopped(t *testing.T) {
	for name, source := range runaways {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, brief := range []bool{true, false} {
				if reply, err := run(t, source, brief); !errors.Is(err, ErrTime) && !errors.Is(err, ErrMemory) {
					t.Errorf("brief is %v: got %.100q and %v", brief, reply, err)
				}
				if testing.Short() {
					break
				}
			}
			expect(t, "return 1", ":1")
		})
	}
}

// These would ask for gigabytes in one go, before the interpreter could measure its heap.
func TestHugeStringsAreNeverMade(t *testing.T) {
	for _, name := range []string{"long concat", "nested concat", "rep", "table.concat", "separator", "format", "gsub", "gsub capture", "captures", "long command"} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := run(t, runaways[name], false)
		runtime.ReadMemStats(&after)
		if bytes := after.TotalAlloc - before.TotalAlloc; err == nil || bytes > 6*MaxHeapBytes {
			t.Errorf("%s took %d MiB, and ended with %v", name, bytes>>20, err)
		}
	}
}

func TestRecursionEndsInAnError(t *testing.T) {
	expect(t, `local function f() return 1 + f() end return f()`, "stack overflow")
	expect(t, `local t = {} t[1] = t return cjson.encode(t)`, "excessive nesting")
	expect(t, `return cjson.decode(('['):rep(1e5))`, "too many nested")
	expect(t, `return cmsgpack.unpack(('\145'):rep(1e5))`, "too many nested")
	expect(t, `local t = {} t[1] = t return t`, "*1 -ERR reached lua stack limit")
	expect(t, "return "+strings.Repeat("(", 100_000), "-ERR Error compiling script")
	expect(t, strings.Repeat(" ", MaxSourceBytes+1), "exceeds the limit of 256 KiB")
}

func TestHostStopsAScript(t *testing.T) {
	if reply, err := run(t, `pcall(redis.pcall, 'stop') return 1`, false); !errors.Is(err, ErrHost) {
		t.Errorf("got %q and %v", reply, err)
	}
}

func TestAFaultInTheInterpreterStopsOnlyTheScript(t *testing.T) {
	m := newMachine(smallHeapBytes)
	m.entry = must(m.state.NewNativeFunction(func(lua.Frame) lua.Outcome { panic("a bug") })).Value()
	if _, err := m.run(must(Compiled.Load([]byte("return"))), Call{}); err == nil || !m.spent {
		t.Errorf("got %v, and spent is %v", err, m.spent)
	}

	defer func() {
		if recover() == nil {
			t.Error("a fault in the host was hidden")
		}
	}()
	_ = must(Compiled.Load([]byte("pcall(redis.call, 'x')"))).Run(Call{}, func(*Reply) {})
}

func TestNothingOutsideIsInReach(t *testing.T) {
	for name := range strings.FieldsSeq("io debug package require module dofile loadfile print getfenv setfenv newproxy go _hs") {
		expect(t, "return "+name, "nonexistent global variable '"+name+"'")
	}
	expect(t, `local names = {} for name in pairs(os) do names[#names+1] = name end return names`, "*1 $5 clock")
	expect(t, `return loadstring("return io")()`, "nonexistent global variable 'io'")
	expect(t, `return select(2, loadstring(string.dump(function() end)))`, "binary chunks")
	expect(t, `return select('#', ...)`, ":0")
}

// The script goes wherever it can from the globals, and tries each way to leave a mark in each table.
func TestNoSharedTableCanBeChanged(t *testing.T) {
	expect(t, `
		local seen, tables, changed = {[KEYS] = true, [ARGV] = true}, 0, {}
		local function visit(t, path)
			if type(t) ~= 'table' or seen[t] then return end
			seen[t], tables = true, tables + 1
			for _, change in ipairs{
				function() t.mark = 1 end, function() rawset(t, 'mark', 1) end,
				function() table.insert(t, 1) end, function() setmetatable(t, {}) end,
			} do
				if pcall(change) then changed[#changed+1] = path end
			end
			visit(getmetatable(t), path .. ' metatable')
			visit(select(2, pairs(t)) or nil, path .. ' state')
			for key, value in pairs(t) do visit(value, path .. '.' .. key) end
		end
		visit(_G, '_G')
		visit(getmetatable(''), 'strings')
		visit(getmetatable(cjson.null), 'null')
		return {tables > 20, changed}`, "*2 :1 *0")
}

func TestSettingsEndWithTheRun(t *testing.T) {
	m := newMachine(smallHeapBytes)
	for _, source := range []string{
		`cjson.encode_number_precision(2) redis.setresp(3) math.randomseed(7) ARGV[1] = 'mark' error('stop')`,
		`return {cjson.encode(1.2345), redis.call('x', '_\r\n') == false, #ARGV, math.random(1e9)}`,
	} {
		fresh, _ := run(t, source, false)
		_, err := m.run(must(Compiled.Load([]byte(source))), Call{Host: echoHost{}})
		if got := strings.TrimSpace(strings.ReplaceAll(string(m.reply.Append(nil, false)), "\r\n", " ")); err != nil || got != fresh {
			t.Errorf("got %q and %v, want %q", got, err, fresh)
		}
		m.reset()
	}
}

func TestChecksChangeNoMeaning(t *testing.T) {
	for source, want := range map[string]string{
		"local n = 0 for i = 1, 3 do (function() n = n + i end)() end return n":                      ":6",
		"local s = 'do' --[==[ do ]] ]==] .. [[function()]] -- do\n return s":                        "dofunction()",
		`return "a\"do" .. 1 .. 'b' .. 2 .. 3 .. .5 .. 1e+2 .. 0xE - 1`:                              `a"do1b230.510013`,
		"for i = 1, 2 do if i == 1 then goto skip end do return i end ::skip:: end":                  ":2",
		"return " + strings.Repeat("2 - -2 ^ 2 * #'ab' + ", 40) + "0":                                ":400",
		"local t = {7} return " + strings.Repeat("t[nil or 1] + ", 40) + "0":                         ":280",
		"local o = setmetatable({}, {__concat = function() return 'm' end}) return 1 .. 2 .. 3 .. o": "12m",
		"\n\nerror('x') -- last": "user_script:3: x",
		"#!lua\n\nerror('x')":    "user_script:3: x",
	} {
		expect(t, source, want)
	}
}

func TestCacheKeepsWhatIsUsed(t *testing.T) {
	var c Cache
	used, unused := must(c.Load([]byte("return 1"))), must(c.Load([]byte("return 2")))
	for i := range 2*generationBytes/(128<<10) + 2 {
		must(c.Load([]byte(strings.Repeat(" ", 128<<10+i))))
		if c.Named([]byte(used.SHA)) != used {
			t.Fatal("a script in use was dropped")
		}
	}
	if c.Named([]byte(unused.SHA)) != nil {
		t.Error("the cache has no bound")
	}
}

func TestRawgetSeesGlobalsAndLibraries(t *testing.T) {
	expect(t, "return rawget(_G, 'redis') == redis and rawget(math, 'pi') == math.pi and rawget(_G, 'io') == nil and rawget({7}, 1)", ":7")
}

func TestACopyOfCJSONHasItsOwnSettings(t *testing.T) {
	expect(t, `
		cjson.encode_number_precision(5)
		local short, plain = cjson.new(), cjson.new().new()
		short.encode_number_precision(2)
		assert(not pcall(short.encode, short.encode) and short.decode('null') == cjson.null)
		return short.encode(1/3) .. ' ' .. cjson.encode(1/3) .. ' ' .. plain.encode(1/3)`, "0.33 0.33333 0.33333333333333")
	expect(t, "local json = cjson.new()\njson.decode('{')", "user_script:2: Expected object key string")
}

const encodeFields = "return cjson.encode({id=1,name=2,price=3,qty=4,sku=5,at=6,by=7,tax=8,note=9,tag=0})"

// Scripts store such texts as members, and build them again to remove them. So no process or release may differ.
func TestTheOrderOfFieldsIsPinned(t *testing.T) {
	expect(t, encodeFields, `{"sku":5,"tag":0,"price":3,"at":6,"qty":4,"note":9,"tax":8,"name":2,"by":7,"id":1}`)
}

func TestFieldsAreInValkeysOrder(t *testing.T) {
	knownbug.Expect(t, "lua-differences", func(t testing.TB) {
		const want = `{"price":3,"id":1,"qty":4,"sku":5,"tag":0,"note":9,"by":7,"tax":8,"at":6,"name":2}`
		if got, _ := run(t, encodeFields, false); !strings.HasSuffix(got, want) {
			t.Errorf("got %q, want %q", got, want)
		}
	})
}
