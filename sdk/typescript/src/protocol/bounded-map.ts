/** A Map that evicts the least recently set entry beyond `capacity`. */
export class BoundedMap<Key, Value> extends Map<Key, Value> {
  constructor(private readonly capacity: number) {
    super();
  }

  override set(key: Key, value: Value): this {
    this.delete(key);
    for (const oldestKey of this.keys()) {
      if (this.size < this.capacity) break;
      this.delete(oldestKey);
    }
    return super.set(key, value);
  }
}
