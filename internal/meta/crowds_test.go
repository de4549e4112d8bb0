package meta_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vouch/internal/identity"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

func TestALeaseIsRenewedWhileTheShardsEventsGoUnread(t *testing.T) {
	const shards = 3 // So each server leads one.
	inCluster(t, shards, func(t *testing.T, c *cluster) {
		time.Sleep(10 * time.Second)
		busy, stuck, resume := make(chan struct{}), make(chan struct{}, 100), make(chan struct{})
		defer close(resume)
		for shard := range uint32(shards) {
			go func() {
				_ = c.gateway.Follow(c.ctx, shard+1, nil, func(*wire.ShardEvent) {
					select {
					case <-busy:
						stuck <- struct{}{}
						<-resume
					default:
					}
				})
			}()
		}
		time.Sleep(time.Second)
		close(busy)
		<-stuck
		time.Sleep(300 * time.Millisecond)
		ctx, cancel := context.WithTimeout(c.ctx, time.Second)
		defer cancel()
		_, err := c.gateway.Watch(ctx, &wire.WatchRequest{AtOnce: true})
		require.NoError(t, err)
	})
}

func TestEachOfACrowdLearnsItsOwnAccess(t *testing.T) {
	inCluster(t, 1, func(t *testing.T, c *cluster) {
		const devices = 300
		folders := c.change(&wire.Change{CreateFolders: []string{"0", "1", "2"}}).Folders
		change := &wire.Change{}
		for i := range devices {
			change.AddDevices = append(change.AddDevices, &wire.Device{Name: fmt.Sprint("d", 2*i), PublicKey: identity.PublicKey(identity.NewKey())})
			change.Memberships = append(change.Memberships, &wire.Membership{Folder: fmt.Sprint(2 * i % 3), Device: fmt.Sprint("d", 2*i), Permission: wire.Permission_READ})
		}
		c.change(change)
		var crowd sync.WaitGroup
		for i := range 2 * devices {
			crowd.Go(func() {
				reply, err := c.gateway.Access(c.ctx, &wire.AccessRequest{Device: fmt.Sprint("d", i)})
				if i%2 == 1 {
					assert.Equal(t, rpc.NotFound, rpc.CodeOf(err))
				} else if assert.NoError(t, err) && assert.Len(t, reply.Grants, 1) {
					assert.Equal(t, fmt.Sprint("d", i), reply.Device.Name)
					assert.Equal(t, folders[i%3].Id, reply.Grants[0].Folder.Id)
				}
			})
		}
		crowd.Wait()
	})
}

func TestEachOfACrowdCatchesUpFromItsOwnCursor(t *testing.T) {
	inCluster(t, 2, func(t *testing.T, c *cluster) {
		var requests []*wire.LogRequest
		for f := range 4 {
			folder := c.newFolder(fmt.Sprint(f))
			for i := range 5 {
				c.commit(folder, create(fmt.Sprint(i), "x"))
			}
			log, err := c.gateway.Log(c.ctx, &wire.LogRequest{Folder: folder})
			require.NoError(t, err)
			requests = append(requests, &wire.LogRequest{Folder: folder}, &wire.LogRequest{Folder: folder, After: &wire.Cursor{Seq: 99}})
			for _, r := range log.Revisions {
				requests = append(requests, &wire.LogRequest{Folder: folder, After: r.Cursor()})
			}
		}
		var crowd sync.WaitGroup
		for _, request := range slices.Repeat(requests, 3) {
			crowd.Go(func() {
				got, err := c.gateway.CatchUp(c.ctx, request)
				want, alone := c.gateway.Log(c.ctx, request)
				assert.NoError(t, errors.Join(err, alone))
				assert.True(t, want.EqualVT(got))
			})
		}
		crowd.Wait()
	})
}
