package meta

import (
	"context"

	"vouch/internal/meta/control"
	"vouch/internal/meta/folder"
	"vouch/internal/meta/kv"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

func (s *Server) registerWebCalls(mux *rpc.Mux) {
	login := controlRead(s, func(r kv.Reader, request *wire.CertificateRequest) (*wire.Login, error) {
		return control.Login(r, request, s.now().UnixNano())
	})
	links := controlRead(s, func(r kv.Reader, request *wire.LinkRequest) (*wire.Links, error) {
		return control.Links(r, request, s.now().UnixNano())
	})
	wire.MetaBrowse.Handle(mux, folderRead(s, folder.Browse))
	wire.MetaLogin.Handle(mux, login)
	wire.MetaCertifyLogin.Handle(mux, func(ctx context.Context, conn *rpc.Conn, request *wire.CertificateRequest) (*wire.CertificateReply, error) {
		if _, err := login(ctx, conn, request); err != nil {
			return nil, err
		}
		return s.certificate(ctx, conn, request)
	})
	wire.MetaLinks.Handle(mux, func(ctx context.Context, conn *rpc.Conn, request *wire.LinkRequest) (*wire.Links, error) {
		if request.Add != nil || request.Remove != "" || request.HandOver {
			if _, err := s.decideAboutPeople(ctx, conn, &wire.ControlCommand{Links: request}); err != nil {
				return nil, err
			}
		}
		return links(ctx, conn, request)
	})
	wire.MetaWebAddress.Handle(mux, func(ctx context.Context, conn *rpc.Conn, address *wire.WebAddress) (*wire.WebAddress, error) {
		if address.Url != "" {
			if _, err := s.decideAboutPeople(ctx, conn, &wire.ControlCommand{WebAddress: address}); err != nil {
				return nil, err
			}
		}
		return readControl(ctx, s, control.WebAddress)
	})
}
