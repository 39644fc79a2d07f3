package wait

// Notify sends on signal, a channel of capacity 1, unless a notification is already pending.
func Notify(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}
