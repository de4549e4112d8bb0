package identity

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"

	"vouch/internal/disk"
)

// writePEM keeps a key and its certificates in one file, so they change together.
func writePEM(path string, key ed25519.PrivateKey, certs ...*x509.Certificate) error {
	der, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	text := pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der})
	for _, cert := range certs {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert.Raw})...)
	}
	return disk.WritePrivateFile(path, text)
}

func readPEM(path string, wantCerts int) (key ed25519.PrivateKey, certs []*x509.Certificate, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, nil, err
	}
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if cert, err := x509.ParseCertificate(block.Bytes); err == nil {
			certs = append(certs, cert)
		} else if parsed, err := x509.ParsePKCS8PrivateKey(block.Bytes); err == nil {
			key, _ = parsed.(ed25519.PrivateKey)
		}
	}
	if key == nil || len(certs) != wantCerts {
		return nil, nil, fmt.Errorf("%s is damaged: it should hold a private key and %d certificates", path, wantCerts)
	}
	return key, certs, nil
}
