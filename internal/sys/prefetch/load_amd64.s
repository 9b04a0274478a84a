#include "textflag.h"

TEXT ·load(SB), NOSPLIT, $0-24
	MOVQ spans_base+0(FP), SI
	MOVQ spans_len+8(FP), CX

next:
	SUBQ $1, CX
	JCS  done
	MOVQ (SI), AX
	MOVQ 8(SI), DX
	ADDQ $16, SI
	ANDQ $-64, AX

line:
	PREFETCHT0 (AX)
	ADDQ $64, AX
	CMPQ AX, DX
	JCS  line
	JMP  next

done:
	RET
