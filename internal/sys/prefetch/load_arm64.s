#include "textflag.h"

TEXT ·load(SB), NOSPLIT, $0-24
	MOVD spans_base+0(FP), R1
	MOVD spans_len+8(FP), R2

next:
	CBZ   R2, done
	LDP.P 16(R1), (R0, R3)
	SUB   $1, R2
	AND   $-64, R0

line:
	PRFM (R0), PLDL1KEEP
	ADD  $64, R0
	CMP  R3, R0
	BLO  line
	B    next

done:
	RET
