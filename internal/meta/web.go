package meta

import (
	"context"
	"errors"

	"vouch/internal/meta/control"
	"vouch/internal/meta/folder"
	"vouch/internal/meta/formats"
	"vouch/internal/meta/kv"
	"vouch/internal/meta/metaclient"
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
	wire.MetaBrowse.Handle(mux, s.browse)
	wire.MetaChangeWeb.Handle(mux, s.changeWeb)
	wire.MetaWebAddress.Handle(mux, controlRead(s, control.WebAddress))
	wire.MetaSharing.Handle(mux, controlRead(s, control.Sharing))
	wire.MetaLogin.Handle(mux, login)
	wire.MetaCertifyLogin.Handle(mux, func(ctx context.Context, conn *rpc.Conn, request *wire.CertificateRequest) (*wire.CertificateReply, error) {
		if _, err := login(ctx, conn, request); err != nil {
			return nil, err
		}
		return s.certificate(ctx, conn, request)
	})
	wire.MetaLinks.Handle(mux, func(ctx context.Context, conn *rpc.Conn, request *wire.LinkRequest) (*wire.Links, error) {
		if request.Add != nil || request.Remove != "" {
			if _, err := s.changeWeb(ctx, conn, &wire.WebChange{Id: request.Id, Links: request}); err != nil {
				return nil, err
			}
		}
		return links(ctx, conn, request)
	})
}

// changeWeb waits for the format, since an older replica would pass over the command.
func (s *Server) changeWeb(ctx context.Context, conn *rpc.Conn, change *wire.WebChange) (*wire.Empty, error) {
	if _, err := readControl(ctx, s, control.StoredFormat); err != nil { // Only the leader knows the format.
		return nil, err
	} else if s.controlFormat() < formats.Web {
		return nil, metaclient.ErrNoPeople
	}
	_, err := s.decide(ctx, conn, &wire.ControlCommand{Web: change})
	return &wire.Empty{}, err
}

// browse has a folder's earlier doubts listed when they are first asked for.
func (s *Server) browse(ctx context.Context, conn *rpc.Conn, request *wire.BrowseRequest) (*wire.BrowseReply, error) {
	read := folderRead(s, folder.Browse)
	if reply, err := read(ctx, conn, request); !errors.Is(err, folder.ErrDoubtsUnlisted) {
		return reply, err
	} else if err := s.untilDone(ctx, wire.ShardOf(request.Folder), formats.DoubtLists, &wire.ShardCommand{ListDoubts: request.Folder}); err != nil {
		return nil, err
	}
	return read(ctx, conn, request)
}
