package inbound

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	certificateReloadInterval = 5 * time.Second
	expiryLogInterval         = time.Hour
)

// CertificateSource returns the certificate for a handshake.
type CertificateSource func() *tls.Certificate

// LoadCertificate returns a source that rereads the two PEM files every few seconds. While they
// are invalid, as they are between the two writes of a renewal, it keeps the previous certificate.
func LoadCertificate(certificatePath, keyPath string, logger *slog.Logger) (CertificateSource, error) {
	var current atomic.Pointer[tls.Certificate]
	loadFiles := func() error {
		// A group may read the key, as Debian's ssl-cert group and a Kubernetes fsGroup do.
		if info, err := os.Stat(keyPath); err == nil && info.Mode().Perm()&0o007 != 0 && runtime.GOOS != "windows" {
			return fmt.Errorf("mode %04o of %s grants access to all users; run chmod o= on it", info.Mode().Perm(), keyPath)
		}
		certificate, err := tls.LoadX509KeyPair(certificatePath, keyPath)
		if err == nil {
			current.Store(&certificate)
		}
		return err
	}
	reloads, expiryLogs := rate.Sometimes{Interval: certificateReloadInterval}, rate.Sometimes{Interval: expiryLogInterval}
	return func() *tls.Certificate {
		reloads.Do(func() {
			if err := loadFiles(); err != nil {
				logger.Warn("cannot reload the certificate; serving the previous one", "certificate_file", certificatePath, "error", err)
			}
			if expiry := current.Load().Leaf.NotAfter; time.Now().After(expiry) {
				expiryLogs.Do(func() {
					logger.Error("the certificate has expired, so browsers cannot connect", "certificate_file", certificatePath, "not_after", expiry)
				})
			}
		})
		return current.Load()
	}, loadFiles()
}
