package ledger

import (
	"bytes"
	"compress/flate"
	"encoding/json"
	"testing"

	"github.com/homestead-db/homestead/internal/lab/workload"
)

func TestJSONOrdersAreValidAtEverySize(t *testing.T) {
	for i := range 20_000 {
		shape := Shape{OrderBytes: workload.MinJSONOrderBytes + i%10*i%2000, JSONOrders: true, FinalStage: Shipped * Stage(i%2)}
		key, number, stage := Mix(uint64(i)), uint32(i%7), Stage(i%3*(i%2))
		order := shape.appendOrder([]byte("before"), key, number, stage)[len("before"):]
		if len(order) != shape.OrderBytes || !json.Valid(order) || !bytes.Contains(order, []byte("sku")) || !shape.isOrder(order, key, number, stage) {
			t.Fatalf("an order of %d bytes is %s", shape.OrderBytes, order)
		}
		if shape.isOrder(order, key+1, number, stage) || shape.isOrder(order, key, number+1, stage) {
			t.Fatalf("%s passes for another order", order)
		}
		if order[i%len(order)] ^= 1; shape.isOrder(order, key, number, stage) {
			t.Fatalf("missed a flip in byte %d of %s", i%len(order), order)
		}
	}
}

func TestJSONOrdersDoNotFlatterCompression(t *testing.T) {
	shape := Shape{OrderBytes: 600, JSONOrders: true}
	var orders []byte
	for user := range uint64(50) {
		orders = shape.appendOrder(orders, Mix(user), 0, Placed)
	}
	var packed bytes.Buffer
	packer, _ := flate.NewWriter(&packed, flate.BestCompression)
	if _, err := packer.Write(orders); err != nil || packer.Close() != nil {
		t.Fatal(err)
	}
	ratio := float64(packed.Len()) / float64(len(orders))
	if t.Logf("%.2f for orders like %s", ratio, orders[:shape.OrderBytes]); ratio < 0.28 || ratio > 0.5 {
		t.Errorf("orders shrink to %.2f of their size, want about a third", ratio)
	}
}
