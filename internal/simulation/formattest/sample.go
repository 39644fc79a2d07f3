package formattest

import (
	"crypto/sha256"
	"encoding/binary"
	"reflect"
	"time"
)

// NewSample returns a T in which every field, exported or not, has a nonzero value
// that its path determines. A layout that reorders, adds or drops a field therefore
// encodes the sample differently. Each list has one element, and each enumeration is 1.
// A field with the tag sample:"-" selects another layout, so it stays zero and needs a sample of its own.
func NewSample[T any]() *T {
	sample := new(T)
	fillValue(reflect.ValueOf(sample).Elem(), "")
	return sample
}

// AddVariants adds a sample of each alternative of the union T to formats. T's pointer fields are the alternatives.
func AddVariants[T any](formats map[string]any, name string) {
	for variant := range reflect.TypeFor[T]().Fields() {
		if variant.Type.Kind() != reflect.Pointer {
			continue
		}
		sample := NewSample[T]()
		for field, value := range reflect.ValueOf(sample).Elem().Fields() {
			if field.Type.Kind() == reflect.Pointer && field.Name != variant.Name {
				value.SetZero()
			}
		}
		formats[name+" "+variant.Name] = sample
	}
}

func fillValue(value reflect.Value, path string) {
	digest := sha256.Sum256([]byte(path))
	number := 1 + uint64(binary.BigEndian.Uint16(digest[:])>>2)
	switch kind := value.Kind(); {
	case value.Type() == reflect.TypeFor[time.Time]():
		value.Set(reflect.ValueOf(time.Unix(int64(number), 0).UTC()))
	case kind == reflect.Bool:
		value.SetBool(true)
	case kind == reflect.Uint8:
		value.SetUint(1)
	case value.CanUint():
		value.SetUint(number)
	case value.CanInt():
		value.SetInt(int64(number))
	case value.CanFloat():
		value.SetFloat(float64(number))
	case kind == reflect.String:
		value.SetString(path)
	case kind == reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
		fillValue(value.Elem(), path)
	case kind == reflect.Struct:
		for field, fieldValue := range value.Fields() {
			if field.Tag.Get("sample") == "-" {
				continue
			}
			// NewAt makes an unexported field settable.
			fillValue(reflect.NewAt(field.Type, fieldValue.Addr().UnsafePointer()).Elem(), path+"."+field.Name)
		}
	case kind == reflect.Array && value.Type().Elem().Kind() == reflect.Uint8:
		copy(value.Bytes(), digest[:4])
	case kind == reflect.Slice && value.Type().Elem() == reflect.TypeFor[byte]():
		value.SetBytes(digest[:4])
	case kind == reflect.Slice:
		value.Set(reflect.MakeSlice(value.Type(), 1, 1))
		fillValue(value.Index(0), path)
	}
}
