package outbox

import (
	"time"

	"github.com/tallyrod/tallyrod/protocol"
)

// signerRetryDelay keeps a signer that asks its user from being asked again at once after a denial.
const signerRetryDelay = 2 * time.Second

// signWrite sets the signature of unsigned, which is zero if the signer fails or has just failed.
func (o *Outbox) signWrite(unsigned *protocol.Write) {
	if unsigned.Signature = (protocol.Signature{}); o.isSignerFailing() {
		return
	}
	if o.config.Sign(unsigned); unsigned.Signature == (protocol.Signature{}) {
		o.signerRetryAt = o.now + signerRetryDelay
	}
}

func (o *Outbox) isSignerFailing() bool { return o.now < o.signerRetryAt }

func (e SignerWaited) apply(o *Outbox) {
	if o.now-e.Duration < o.signerRetryAt {
		o.signerRetryAt = o.now + signerRetryDelay
	}
	for _, f := range o.forcings {
		if !f.hasStarted && f.remainingRounds == 0 {
			f.retryAt += e.Duration
		}
	}
}
