package wire

import (
	"vouch/internal/identity"
	"vouch/internal/rpc"
)

// The calls of the web front, and those about links.
var (
	GatewayLinks = rpc.NewCall[LinkRequest, Links](1200, "links", identity.Device)

	MetaLinks      = rpc.NewCall[LinkRequest, Links](1201, "meta.links", metaFolderUser...)
	MetaBrowse     = rpc.NewCall[BrowseRequest, BrowseReply](1202, "meta.browse", metaFolderUser...)
	MetaChangeWeb  = rpc.NewCall[WebChange, Empty](1203, "meta.change-web", identity.Admin)
	MetaWebAddress = rpc.NewCall[Empty, WebAddress](1204, "meta.web-address", identity.Admin)
	MetaSharing    = rpc.NewCall[Folder, Sharing](1205, "meta.sharing", identity.Admin)
	// MetaLogin is NotFound unless the presented key is a browser's, or its unused invitation's.
	MetaLogin = rpc.NewCall[CertificateRequest, Login](1206, "meta.login", identity.Admin)
	// MetaCertifyLogin is MetaCertificate for such a key.
	MetaCertifyLogin = rpc.NewCall[CertificateRequest, CertificateReply](1207, "meta.certify-login", identity.Admin)
)

// IsBrowser reports a device that is a person's login to the web app.
func (d *Device) IsBrowser() bool { return d.GetBrowser() != nil }
