package transport

import (
	"crypto/rand"
	"errors"
	"math"
	"net"
	"os"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/datagram"
	"github.com/tallyrod/tallyrod/protocol"
)

const never = time.Duration(math.MaxInt64)

// datagramExchange is the retransmission schedule of one call.
type datagramExchange struct {
	request            *datagram.Request
	timeout            time.Duration
	startHedge, onEcho func()
	// The times of the next events are relative to the start.
	transmitAt, probeAt, hedgeAt time.Duration
	// openPathHedgeAt replaces hedgeAt after an echo.
	openPathHedgeAt time.Duration
	isEchoed        bool

	latestID datagram.MessageID
	// responses has an element for each transmission, because the response to an earlier one may still arrive.
	responses map[datagram.MessageID]*datagram.Assembly
}

// getRetransmissionDelay allows for a node that queues and holds the request. The caller tries other nodes sooner.
func (e *datagramExchange) getRetransmissionDelay() time.Duration {
	return 2 * (e.timeout + protocol.MaxConfirmationHold)
}

func (e *datagramExchange) run(socket net.Conn, key *datagram.Key) (datagram.Response, error) {
	e.responses = map[datagram.MessageID]*datagram.Assembly{}
	start, paddedBytes, buffer := time.Now(), minPaddedBytes, make([]byte, datagram.MaxDatagramBytes)
	for {
		if err := e.performDueEvent(socket, key, time.Since(start), paddedBytes); err != nil {
			return datagram.Response{}, err
		}
		// The minimum lets a process that was suspended read what has arrived meanwhile.
		_ = socket.SetReadDeadline(time.Now().Add(max(min(e.transmitAt, e.probeAt, e.hedgeAt)-time.Since(start), time.Millisecond))) // Read fails too.
		byteCount, err := socket.Read(buffer)
		if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
			return datagram.Response{}, err
		}
		result, isAnswered := e.receiveDatagram(key, buffer[:byteCount])
		if !isAnswered {
			continue
		}
		neededBytes := int(min(result.OmittedBytes, datagram.MaxBodyBytes)) / datagram.MaxAmplification
		if result.OmittedBytes > datagram.MaxBodyBytes || neededBytes <= minPaddedBytes || (neededBytes <= paddedBytes && len(e.responses) == 0) {
			return result, nil
		}
		if neededBytes > paddedBytes {
			paddedBytes, e.transmitAt = neededBytes, 0
		}
	}
}

func (e *datagramExchange) performDueEvent(socket net.Conn, key *datagram.Key, now time.Duration, paddedBytes int) (err error) {
	var datagrams [][]byte
	switch {
	case now >= e.transmitAt:
		_, _ = rand.Read(e.latestID[:]) // never fails
		e.responses[e.latestID], e.request.Padding = new(datagram.Assembly), make([]byte, max(0, paddedBytes-len(e.request.Body)))
		datagrams, e.transmitAt = key.SealRequest(e.latestID, e.request), now+max(2*now, e.getRetransmissionDelay())
	case now >= e.probeAt:
		datagrams, e.probeAt, e.hedgeAt = [][]byte{datagram.NewProbe(e.latestID)}, never, now+e.hedgeAt-e.probeAt
	case now >= e.hedgeAt:
		e.hedgeAt = never
		e.startHedge()
	}
	for index := 0; index < len(datagrams) && err == nil; index++ {
		_, err = socket.Write(datagrams[index])
	}
	return err
}

// receiveDatagram ignores everything but the echo and the authentic response of a transmission of this exchange.
func (e *datagramExchange) receiveDatagram(key *datagram.Key, encoded []byte) (result datagram.Response, isAnswered bool) {
	if id, isEcho := datagram.ParseEcho(encoded); isEcho && e.responses[id] != nil {
		e.isEchoed, e.probeAt, e.hedgeAt = true, never, max(e.hedgeAt, e.openPathHedgeAt)
		e.onEcho()
	}
	fragment, isValid := datagram.ParseFragment(encoded)
	if !isValid || e.responses[fragment.ID] == nil {
		return result, false
	}
	message := e.responses[fragment.ID].AddFragment(fragment)
	if message == nil {
		return result, false
	}
	result, err := key.OpenResponse(fragment.ID, message)
	if err == nil {
		delete(e.responses, fragment.ID)
	}
	return result, err == nil
}
