package framing

import (
	"strconv"
	"strings"
	"time"
)

// TimeoutHeader has the milliseconds for which the client will still wait for the response.
const TimeoutHeader = "Tallyrod-Timeout"

// The retry time ends a refusal's text, so HTTP and streams share one encoding.
const retryPrefix, retrySuffix = "; retry after ", " ms"

// ParseMilliseconds returns 0 unless text is a decimal uint32.
func ParseMilliseconds(text string) time.Duration {
	if text == "" { // ParseUint would allocate an error.
		return 0
	}
	count, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		return 0
	}
	return time.Duration(count) * time.Millisecond
}

// EncodeRefusal returns a refusal's body of at most MaxErrorBytes. A retryAfter of 0 is omitted.
func EncodeRefusal(message string, retryAfter time.Duration) []byte {
	suffix := ""
	if retryAfter > 0 {
		suffix = retryPrefix + strconv.FormatInt(max(retryAfter.Milliseconds(), 1), 10) + retrySuffix
	}
	return []byte(message[:min(len(message), MaxErrorBytes-len(suffix))] + suffix)
}

// DecodeRefusal is the inverse of EncodeRefusal. The node is untrusted, so the caller must bound retryAfter.
func DecodeRefusal(body []byte) (message string, retryAfter time.Duration) {
	message = strings.ToValidUTF8(string(body[:min(len(body), MaxErrorBytes)]), "?")
	text, hasSuffix := strings.CutSuffix(message, retrySuffix)
	if index := strings.LastIndex(text, retryPrefix); hasSuffix && index >= 0 {
		if retryAfter = ParseMilliseconds(text[index+len(retryPrefix):]); retryAfter > 0 {
			message = text[:index]
		}
	}
	return message, retryAfter
}
