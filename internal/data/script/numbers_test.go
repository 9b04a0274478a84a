package script

import "testing"

// The results are Valkey's.
func TestNumbersAreAsInC(t *testing.T) {
	for expression, want := range map[string]string{
		"tonumber('inf')": "inf", "tonumber(' -Infinity ')": "-inf", "tonumber('0x1.8p1')": "3", "tonumber('0x.8')": "0.5", "math.max(5, '+inf')": "inf",
		"tonumber('nan') ~= tonumber('nan') and 1": "1", "tonumber('infinite') or tonumber('1_0') or tonumber('0x1_0') or tonumber('inf', 16) or 7": "7",
		"'inf' + 1": "inf", "1 - 'inf'": "-inf", "'2' * '-inf'": "-inf", "1 / 'inf'": "0", "-'inf'": "-inf", "'inf' ^ 2": "inf", "2 ^ '-inf'": "0", "'0x.8' % 2": "0.5",
		"'text' + setmetatable({}, {__add = function(a) return #a end})": "4",
		"math.fmod(5, 'inf')": "5", "(math.modf('-inf'))": "-inf", "select(2, math.modf('inf'))": "0", "math.tanh('inf')": "1", "math.ldexp('inf', 1)": "inf",
		"string.format('%s%%%5.1f', 'Infinity', '+inf') == 'Infinity%  inf' and 1":                                "1",
		"(function() for i = 1, 'inf' do if i == 3 then return i end end end)()":                                  "3",
		"(function() for i = math.max(1, 2)^2, '-inf', -- down\n'-0x.8' do if i < 3 then return i end end end)()": "2.5",
		"27^(1/3)": "3", "math.pow(27, 1/3)": "3", "1000^(1/3)": "9.9999999999999982", "1.05^12": "1.7958563260221301", "10^-5": "1.0000000000000001e-05",
		"math.log10(1e15)": "15", "math.log(8)/math.log(2)": "3", "math.exp(1)": "2.7182818284590451", "math.tan(math.pi/4)": "0.99999999999999989",
		"-2^2": "-4", "(-2)^3": "-8", "2^3^2": "512", "2^-1074": "4.9406564584124654e-324", "2^1024": "inf", "0^0": "1", "'2'^'3'": "8",
		"({a={27}}).a[1]^(1/3)": "3", "#'abc' + ('27'):lower()^(1/3)": "6", "tonumber'27'^(1/3)": "3",
		"2^setmetatable({}, {__pow = function(a) return a end})": "2", "setmetatable({}, {__pow = function(_, b) return b end})^3": "3",
	} {
		expect(t, "return string.format('<%.17g>', "+expression+")", "<"+want+">")
	}
	expect(t, "return (struct.unpack('c1c0', '3abc'))", "abc")
	if got := appendNumber(nil, 1e-7); string(got) != "1e-7" {
		t.Errorf("a command is given %s", got)
	}
	expect(t, "local n = '5'\nreturn n + false", "user_script:2: attempt to perform arithmetic on a boolean value")
	expect(t, "return 5 + 'five'", "user_script:1: attempt to perform arithmetic on a string value")
	expect(t, "return 2^nil", "user_script:1: attempt to perform arithmetic on")
}

// The results are Valkey's.
func TestASeedGivesValkeysNumbers(t *testing.T) {
	for seed, want := range map[string]string{
		"0": "0.17082803611217 749902 43", "7": "0.26644419658298 682036 129", "-1": "0.30002572727391 45312 176", "1.9": "0.041630344484761 454493 417",
		"2^32 + 7": "0.26644419658298 682036 129", "1e30": "0.17082803611217 749902 43", "'12'": "0.6204557403086 204988 479",
	} {
		expect(t, "math.randomseed("+seed+") return math.random() .. ' ' .. math.random(1e6) .. ' ' .. math.random(-5, 500)", want)
	}
}

func TestRandomNumbersHaveOver31BitsUntilAScriptSeedsThem(t *testing.T) {
	expect(t, "local odd = 0 for i = 1, 100 do local n = math.random() * (2^31 - 1) if math.abs(n - math.floor(n + 0.5)) > 0.01 then odd = odd + 1 end end return odd > 50", ":1")
}

func TestFormatPadsOnlyNumbersWithZeros(t *testing.T) {
	expect(t, `return string.format('<%010s|%-04s|%05c|%005.2s|%5.0s|%0s>', 'ab', 'ab', 65, 'abc', 'a', 12)`, "<        ab|ab  |    A|   ab|     |12>")
	expect(t, `return string.format('<%%05s|%05d|%%%03s|%05.1f|05s>', 12, 7, 1.5)`, "<%05s|00012|%  7|001.5|05s>")
}
