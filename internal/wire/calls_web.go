package wire

import (
	"vouch/internal/identity"
	"vouch/internal/rpc"
)

// The calls of the web front, and those about links.
var (
	GatewayLinks = rpc.NewCall[LinkRequest, Links](640, "links", identity.Device)

	MetaLinks  = rpc.NewCall[LinkRequest, Links](641, "meta.links", metaFolderUser...)
	MetaBrowse = rpc.NewCall[BrowseRequest, BrowseReply](642, "meta.browse", metaFolderUser...)
	// MetaWebAddress returns the one in force, after taking the request's if it has one.
	MetaWebAddress = rpc.NewCall[WebAddress, WebAddress](643, "meta.web-address", identity.Admin)
	// MetaLogin is NotFound unless the presented key is a browser's, or its unused invitation's.
	MetaLogin = rpc.NewCall[CertificateRequest, Login](644, "meta.login", identity.Admin)
	// MetaCertifyLogin is MetaCertificate for such a key.
	MetaCertifyLogin = rpc.NewCall[CertificateRequest, CertificateReply](645, "meta.certify-login", identity.Admin)
)

// IsBrowser reports a device that is a person's login to the web app.
func (d *Device) IsBrowser() bool { return d.GetBrowserByNs() != 0 }

// Name stands for the link in logs, which must not have its secret.
func (l *Link) Name() string { return "link-" + Sum([]byte(l.Secret)).String()[:10] }
