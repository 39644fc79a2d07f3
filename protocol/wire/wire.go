// Package wire implements the canonical binary encoding of Tallyrod messages.
//
// A message states its layout once, in a Code method that both encodes and
// decodes. Every value has exactly one encoding: Decode rejects padded
// integers, lengths above their limit and trailing bytes, so hashes and
// signatures over re-encoded messages are stable.
package wire

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
)

// MaxUint is the largest encodable integer. JavaScript numbers hold it exactly.
const MaxUint = 1<<53 - 1

// Message is a value with a wire layout. Code must not modify the message while encoding.
type Message interface {
	Code(*Codec)
}

// Pointer constrains P to be *T and a Message.
type Pointer[T any] interface {
	*T
	Message
}

// Empty is a request or response without content.
type Empty struct{}

// Code implements Message.
func (*Empty) Code(*Codec) {}

// Codec is the state of one encoding or decoding pass. After the first
// decoding error, every method leaves its argument unchanged.
type Codec struct {
	data     []byte
	decoding bool
	// sharing makes a decoded byte string a part of the input instead of a copy.
	sharing bool
	err     error
}

// maxPooledBytes bounds the buffer that an idle Codec keeps.
const maxPooledBytes = 64 << 10

// codecs saves two allocations per message: a buffer, and the Codec, which escapes through the Message interface.
var codecs = sync.Pool{New: func() any { return new(Codec) }}

// Encode returns the encoding of message. Limits are enforced by Decode only.
func Encode(message Message) []byte { return Transform(message, bytes.Clone) }

// Transform returns what function makes of the encoding of message, such as a
// hash. function must not retain its argument.
func Transform[T any](message Message, function func(encoded []byte) T) T {
	codec := codecs.Get().(*Codec)
	if codec.data == nil {
		codec.data = make([]byte, 0, 2048)
	}
	message.Code(codec)
	result := function(codec.data)
	if codec.data = codec.data[:0]; cap(codec.data) <= maxPooledBytes {
		codecs.Put(codec)
	}
	return result
}

// Append appends the encoding of message to buffer.
func Append(buffer []byte, message Message) []byte {
	buffer, _ = runCodec(Codec{data: buffer}, message)
	return buffer
}

// Decode fills message from data, to which it retains no reference. message must be a zero value, except
// that an empty slice may have a capacity to decode into. The same applies to the elements in that capacity.
func Decode(data []byte, message Message) error {
	return decode(Codec{data: data, decoding: true}, message)
}

// DecodeShared is Decode, except that the byte strings of message point into data. Neither may be modified afterwards.
func DecodeShared(data []byte, message Message) error {
	return decode(Codec{data: data, decoding: true, sharing: true}, message)
}

func decode(initial Codec, message Message) error {
	rest, err := runCodec(initial, message)
	if len(rest) > 0 {
		err = fmt.Errorf("%d trailing bytes", len(rest))
	}
	if err != nil {
		return fmt.Errorf("decode %T: %w", message, err)
	}
	return nil
}

// runCodec makes one pass from the initial state, and returns the final data and error.
func runCodec(initial Codec, message Message) (data []byte, err error) {
	codec := codecs.Get().(*Codec)
	idle := *codec
	*codec = initial
	message.Code(codec)
	data, err, *codec = codec.data, codec.err, idle
	codecs.Put(codec)
	return data, err
}

// Decoding reports whether the pass reads rather than writes.
func (c *Codec) Decoding() bool { return c.decoding }

// HasInput reports whether a decoding pass has bytes left.
func (c *Codec) HasInput() bool { return c.decoding && len(c.data) > 0 }

// Failf ends a decoding pass with an error. It has no effect while encoding.
func (c *Codec) Failf(format string, arguments ...any) {
	if c.decoding && c.err == nil {
		c.err = fmt.Errorf(format, arguments...)
		c.data = nil
	}
}

func (c *Codec) take(length int) []byte {
	if length > len(c.data) {
		c.Failf("input ends %d bytes early", length-len(c.data))
		return nil
	}
	taken := c.data[:length]
	c.data = c.data[length:]
	return taken
}

// Uint codes an integer of at most MaxUint as minimal unsigned LEB128.
func (c *Codec) Uint(value *uint64) {
	if !c.decoding {
		c.data = binary.AppendUvarint(c.data, *value)
		return
	}
	decoded, length := binary.Uvarint(c.data)
	if length <= 0 || (length > 1 && c.data[length-1] == 0) || decoded > MaxUint {
		c.Failf("integer is truncated, padded or above %d", uint64(MaxUint))
		return
	}
	*value, c.data = decoded, c.data[length:]
}

// Count codes a length of at most limit and returns the coded value, or 0 after an error.
func (c *Codec) Count(count, limit int) int {
	value := uint64(count)
	c.Uint(&value)
	if c.decoding && value > uint64(limit) {
		c.Failf("length %d exceeds the limit %d", value, limit)
	}
	if c.err != nil {
		return 0
	}
	return int(value)
}

// Version codes a format version and rejects any other than supported.
func (c *Codec) Version(supported uint64) {
	version := supported
	c.Uint(&version)
	if version != supported {
		c.Failf("format version %d is not supported; this release reads version %d", version, supported)
	}
}

// Bool codes a flag as one byte, 0 or 1.
func (c *Codec) Bool(value *bool) {
	encoded := 0
	if *value {
		encoded = 1
	}
	if decoded := c.Count(encoded, 1); c.decoding {
		*value = decoded == 1
	}
}

// Fixed codes exactly len(value) bytes.
func (c *Codec) Fixed(value []byte) {
	if c.decoding {
		copy(value, c.take(len(value)))
	} else {
		c.data = append(c.data, value...)
	}
}

// String codes a length-prefixed string of at most limit bytes.
func (c *Codec) String(value *string, limit int) {
	if length := c.Count(len(*value), limit); c.decoding {
		*value = string(c.take(length))
	} else {
		c.data = append(c.data, *value...)
	}
}

// Bytes codes a length-prefixed byte string of at most limit bytes. An empty one decodes as nil.
func Bytes[B ~[]byte](c *Codec, value *B, limit int) {
	switch length := c.Count(len(*value), limit); {
	case !c.decoding:
		c.data = append(c.data, *value...)
	case length > 0 && c.sharing:
		*value = slices.Clip(c.take(length))
	case length > 0:
		*value = bytes.Clone(c.take(length))
	}
}

// Enum codes a value from 1 to last as one byte.
func Enum[E ~uint8](c *Codec, value *E, last E) {
	if decoded := c.Count(int(*value), int(last)); c.decoding {
		if *value = E(decoded); decoded == 0 {
			c.Failf("%T is 0; expected 1 to %d", last, uint8(last))
		}
	}
}

// Slice codes a count of at most limit, then each element with codeElement.
// Every element must occupy at least one byte.
func Slice[T any](c *Codec, elements *[]T, limit int, codeElement func(*Codec, *T)) {
	count := c.Count(len(*elements), limit)
	if c.decoding && count > 0 {
		if count > len(c.data) {
			c.Failf("list of %d elements exceeds the %d remaining bytes", count, len(c.data))
			return
		}
		*elements = Extend(*elements, count)
	}
	for index := 0; index < count && c.err == nil; index++ {
		codeElement(c, &(*elements)[index])
	}
}

// Extend returns count elements to decode into: the capacity of an empty slice if that suffices, or else new ones.
func Extend[T any](elements []T, count int) []T {
	if len(elements) == 0 && cap(elements) >= count {
		return elements[:count]
	}
	return make([]T, count)
}

// List codes a slice of at most limit messages.
func List[T any, P Pointer[T]](c *Codec, elements *[]T, limit int) {
	Slice(c, elements, limit, func(c *Codec, element *T) { P(element).Code(c) })
}

// Uints codes a slice of at most limit integers.
func Uints(c *Codec, values *[]uint64, limit int) {
	Slice(c, values, limit, (*Codec).Uint)
}

// Optional codes a presence flag, then the message if it is not nil.
func Optional[T any, P Pointer[T]](c *Codec, value **T) {
	present := *value != nil
	if c.Bool(&present); present {
		Required[T, P](c, value)
	}
}

// Required codes a message held by pointer, allocating it while decoding.
func Required[T any, P Pointer[T]](c *Codec, value **T) {
	if c.decoding {
		*value = new(T)
	}
	P(*value).Code(c)
}

// Variant is one alternative of a Union.
type Variant struct {
	present bool
	code    func(*Codec)
}

// Case makes the pointer field value an alternative of a Union.
func Case[T any, P Pointer[T]](value **T) Variant {
	return Variant{present: *value != nil, code: func(c *Codec) { Required[T, P](c, value) }}
}

// Union codes the 1-based position of the variant that is set, then that
// variant. With none set it encodes position 0, which does not decode.
func Union(c *Codec, variants ...Variant) {
	var tag uint8
	for index, variant := range variants {
		if variant.present {
			tag = uint8(index + 1)
		}
	}
	if Enum(c, &tag, uint8(len(variants))); tag > 0 {
		variants[tag-1].code(c)
	}
}

// Trailing codes an optional message at the end of the input. A nil one takes no bytes.
func Trailing[T any, P Pointer[T]](c *Codec, value **T) {
	if c.HasInput() {
		*value = new(T)
	}
	if *value != nil {
		P(*value).Code(c)
	}
}
