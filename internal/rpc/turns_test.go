package rpc

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestNeededHandshakesPassACrowdOfOptionalOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const processors, crowd = 4, 100
		type turn struct {
			isOptional bool
			end        func()
		}
		turns, begun := newTurns(processors), make(chan turn, 2*crowd)
		gone, leave := context.WithCancel(t.Context())
		arrive := func(ctx context.Context, isOptional bool) {
			for range crowd {
				go func() {
					if end, err := turns.take(ctx, isOptional); err == nil {
						begun <- turn{isOptional, end}
					}
				}()
			}
			synctest.Wait()
		}
		arrive(t.Context(), true)
		require.Len(t, begun, processors/2)
		arrive(t.Context(), false)
		arrive(gone, true)
		arrive(gone, false)
		leave()
		synctest.Wait()
		require.Len(t, begun, processors)
		var order []bool
		for range 2 * crowd {
			next := <-begun
			order = append(order, next.isOptional)
			next.end()
			synctest.Wait()
		}
		require.NotContains(t, order[processors/2:][:crowd], true)
		require.False(t, slices.Contains(order[processors/2+crowd:], false))
		require.Empty(t, turns.all)
		require.Empty(t, turns.optional)
	})
}
