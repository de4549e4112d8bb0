package cluster

import (
	"context"
	"fmt"
	"time"

	"vouch/internal/clock"
	"vouch/internal/identity"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

const rekeyPause = 50 * time.Millisecond

// Rekey has the server that runs at a name's address draw a new key, which ends every copy of its
// directory. Both keys are listed until it has saved the new one, so this can be cut short anywhere.
func (a *Admin) Rekey(ctx context.Context, name string) error {
	server, err := a.server(ctx, name)
	if err != nil {
		return err
	}
	client := a.Dialer.To(name).Client(server.Address, identity.Role(server.Role), nil)
	defer client.Close()
	keys, err := wire.ServerDrawKey.Do(ctx, client, &wire.Empty{})
	switch {
	case rpc.CodeOf(err) == rpc.Invalid:
		return fmt.Errorf("the server %s has to be upgraded first", name)
	case err != nil:
		return fmt.Errorf("the server %s cannot draw a new key: %w", name, err)
	}
	keys.Server = name // The handshake has shown it, whatever the reply says.
	if err := a.changeTrust(ctx, &wire.TrustChange{KeyChange: keys}); err != nil {
		return err
	}
	certificates, err := a.sign(ctx, &wire.SignRequest{Subjects: []*wire.Subject{{Role: server.Role, Name: name, PublicKey: keys.Next}}})
	if err != nil {
		return err
	}
	for {
		if _, err = wire.ServerUseKey.Do(ctx, client, &wire.CertificateReply{Certificate: certificates[0]}); err == nil {
			return a.changeTrust(ctx, &wire.TrustChange{KeyChange: &wire.KeyChange{Server: name, Current: keys.Next}})
		} else if !rpc.Retryable(err) || !clock.Sleep(ctx, rekeyPause) {
			return fmt.Errorf("the server %s has not taken up its new key: %w", name, err)
		}
	}
}
