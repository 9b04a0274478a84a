package script

import "math"

// Go's powers, logarithms and angles may be wrong in their last digits, where C's are rounded to the nearest. That
// shows once a script rounds down, as in math.floor(27^(1/3)). So they are worked out here with twice the precision.

// A wide is a double-double: the sum of a float and a much smaller one.
type wide struct{ hi, lo float64 }

var (
	ln2  = wide{math.Ln2, math.Ln2 - 0x1.62e42fefa39efp-1}
	ln10 = wide{math.Ln10, math.Ln10 - 0x1.26bb1bbb55516p+1}
	// halfPi is the sum of these.
	halfPi = [...]float64{math.Pi / 2, 0x1.1a62633145c07p-54, math.Pi/2 - 0x1.921fb54442d18p+0 - 0x1.1a62633145c07p-54}
)

func widen(x float64) wide { return wide{hi: x} }

func sum(a, b float64) wide {
	s := a + b
	return wide{s, (a - (s - (s - a))) + (b - (s - a))}
}

func (a wide) plus(b wide) wide {
	high, low := sum(a.hi, b.hi), sum(a.lo, b.lo)
	high = sum(high.hi, high.lo+low.hi)
	return sum(high.hi, high.lo+low.lo)
}

func (a wide) negated() wide { return wide{-a.hi, -a.lo} }

func (a wide) times(b wide) wide {
	p := float64(a.hi * b.hi) // which the conversion keeps from being fused
	return sum(p, math.FMA(a.hi, b.hi, -p)+(a.hi*b.lo+a.lo*b.hi))
}

func (a wide) over(b wide) wide {
	q := a.hi / b.hi
	return sum(q, a.plus(b.times(widen(-q))).hi/b.hi)
}

// matters reports whether a term of a series still changes its total.
func (a wide) matters(total wide) bool { return math.Abs(a.hi) > 0x1p-90*math.Abs(total.hi) }

// wideLog takes a finite number above zero.
func wideLog(x float64) wide {
	m, e := math.Frexp(x)
	if m < math.Sqrt2/2 {
		m, e = 2*m, e-1
	}
	s := widen(m - 1).over(sum(m, 1)) // log m is twice atanh s
	total, square := s, s.times(s)
	for n := 3.0; s.matters(total); n += 2 {
		s = s.times(square)
		total = total.plus(s.over(widen(n)))
	}
	return total.plus(total).plus(ln2.times(widen(float64(e))))
}

func (a wide) exp() float64 {
	if !(math.Abs(a.hi) < 800) {
		return math.Exp(a.hi)
	}
	k := math.Round(a.hi / math.Ln2)
	a = a.plus(ln2.times(widen(-k)))
	total, term := widen(1), widen(1)
	for n := 1.0; term.matters(total); n++ {
		term = term.times(a).over(widen(n))
		total = total.plus(term)
	}
	return math.Ldexp(total.hi, int(k))
}

// ordinary reports whether a number is finite, and not zero.
func ordinary(x float64) bool { return x != 0 && math.Abs(x) <= math.MaxFloat64 }

func pow(x, y float64) float64 {
	rough := math.Pow(x, y)
	switch size := math.Abs(rough); {
	case !ordinary(rough) || !ordinary(x) || !ordinary(y):
		return rough
	case y != math.Trunc(y) || y < 0 || y > 64 || size < 1e-280 || size > 1e280:
		return math.Copysign(wideLog(math.Abs(x)).times(widen(y)).exp(), rough)
	}
	product := widen(x) // which is exact if the result lies halfway between two floats
	for range int(y) - 1 {
		product = product.times(widen(x))
	}
	return product.hi
}

func exp(x float64) float64 { return widen(x).exp() }

func logTo(base wide) func(float64) float64 {
	return func(x float64) float64 {
		if x < 0 || !ordinary(x) {
			return math.Log(x)
		}
		return wideLog(x).over(base).hi
	}
}

func sinCos(x float64) (sin, cos wide) {
	if !ordinary(x) || math.Abs(x) > 0x1p50 {
		return widen(math.Sin(x)), widen(math.Cos(x))
	}
	quarters, r := math.Round(x/(math.Pi/2)), widen(x)
	for _, part := range halfPi {
		r = r.plus(widen(part).times(widen(-quarters)))
	}
	sin, cos = r, widen(1)
	for n, term := 2.0, r; term.matters(sin); n += 2 {
		term = term.times(r).over(widen(-n))
		cos = cos.plus(term)
		term = term.times(r).over(widen(n + 1))
		sin = sin.plus(term)
	}
	for range int64(quarters) & 3 {
		sin, cos = cos, sin.negated()
	}
	return sin, cos
}

// ofAngle makes a function of an angle from one of its sine and cosine.
func ofAngle(f func(sin, cos wide) wide) func(float64) float64 {
	return func(x float64) float64 { return f(sinCos(x)).hi }
}

// angle is atan2, with one step of Newton's method.
func angle(y, x wide) float64 {
	rough := math.Atan2(y.hi, x.hi)
	sin, cos := sinCos(rough)
	step := y.times(cos).plus(x.times(sin).negated()).hi / (x.hi*cos.hi + y.hi*sin.hi)
	if !ordinary(step) || math.Abs(y.hi) < 1e-280 {
		return rough
	}
	return rough + step
}

// otherSide returns the root of 1 - x².
func otherSide(x float64) wide {
	square := sum(1, -x).times(sum(1, x))
	root := widen(math.Sqrt(square.hi))
	if root.hi == 0 {
		return root
	}
	return root.plus(square.over(root)).times(widen(0.5))
}
