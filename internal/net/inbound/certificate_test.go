package inbound

import (
	"bytes"
	"crypto/x509"
	"encoding/pem"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/framing"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestCertificateIsReloadedUnlessItIsInvalid(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "certificate.pem")
		writeCertificate := func(seed byte) []byte {
			certificate, err := framing.NewCertificate(protocol.NewKeyFromSeed([32]byte{seed}))
			testutil.RequireNoError(t, err)
			key, err := x509.MarshalPKCS8PrivateKey(certificate.PrivateKey)
			testutil.RequireNoError(t, err)
			content := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Certificate[0]}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...)
			testutil.RequireNoError(t, os.WriteFile(path, content, 0o600))
			return certificate.Certificate[0]
		}
		first := writeCertificate(1)
		getCertificate, err := LoadCertificate(path, path, slog.New(slog.DiscardHandler))
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, os.Truncate(path, 100))
		if !bytes.Equal(getCertificate().Certificate[0], first) {
			t.Fatal("a truncated file replaced the certificate")
		}
		second := writeCertificate(2)
		if time.Sleep(certificateReloadInterval); !bytes.Equal(getCertificate().Certificate[0], second) {
			t.Fatal("the renewed certificate is not served")
		}
		for mode, isAccepted := range map[os.FileMode]bool{0o640: true, 0o644: false} {
			testutil.RequireNoError(t, os.Chmod(path, mode))
			if _, err := LoadCertificate(path, path, slog.New(slog.DiscardHandler)); (err == nil) != isAccepted {
				t.Errorf("a key file of mode %04o gives the error %v; expected acceptance %t", mode, err, isAccepted)
			}
		}
	})
}
