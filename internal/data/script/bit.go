package script

import (
	"fmt"
	"math"
	"math/bits"

	lua "github.com/mmcdole/lunar"
)

// bitLibrary is LuaBitOp, which works on 32 bits and returns them as a signed number.
var bitLibrary = functions{
	"tobit":   unary(func(x uint32) uint32 { return x }),
	"bnot":    unary(func(x uint32) uint32 { return ^x }),
	"bswap":   unary(bits.ReverseBytes32),
	"band":    folding(func(x, y uint32) uint32 { return x & y }),
	"bor":     folding(func(x, y uint32) uint32 { return x | y }),
	"bxor":    folding(func(x, y uint32) uint32 { return x ^ y }),
	"lshift":  shifting(func(x uint32, n int) uint32 { return x << n }),
	"rshift":  shifting(func(x uint32, n int) uint32 { return x >> n }),
	"arshift": shifting(func(x uint32, n int) uint32 { return uint32(int32(x) >> n) }),
	"rol":     shifting(bits.RotateLeft32),
	"ror":     shifting(func(x uint32, n int) uint32 { return bits.RotateLeft32(x, -n) }),
	"tohex": func(f lua.Frame) lua.Outcome {
		format, digits := "%08x", 8
		if f.ArgumentCount() > 1 {
			if digits = int(int32(bitsArg(f, 1))); digits < 0 {
				format, digits = "%08X", -digits
			}
		}
		return f.ReturnString(fmt.Sprintf(format, bitsArg(f, 0))[8-min(digits, 8):])
	},
}

// bitsArg rounds a number to the nearest integer, and keeps the low bits of that.
func bitsArg(f lua.Frame, i int) uint32 { return uint32(math.Float64bits(numberArg(f, i) + 3<<51)) }

func returnBits(f lua.Frame, x uint32) lua.Outcome { return f.ReturnNumber(float64(int32(x))) }

func unary(op func(uint32) uint32) lua.NativeFunc {
	return func(f lua.Frame) lua.Outcome { return returnBits(f, op(bitsArg(f, 0))) }
}

func folding(op func(x, y uint32) uint32) lua.NativeFunc {
	return func(f lua.Frame) lua.Outcome {
		x := bitsArg(f, 0)
		for i := 1; i < f.ArgumentCount(); i++ {
			x = op(x, bitsArg(f, i))
		}
		return returnBits(f, x)
	}
}

func shifting(op func(x uint32, n int) uint32) lua.NativeFunc {
	return func(f lua.Frame) lua.Outcome { return returnBits(f, op(bitsArg(f, 0), int(bitsArg(f, 1)&31))) }
}
