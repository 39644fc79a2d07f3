import { TallyrodError } from "../errors.js";
import { Semaphore } from "./semaphore.js";

/** Commits items one batch at a time. Items that arrive during a commit share the next one. */
export class Batcher<Item> {
  #batch: { items: Item[]; committed: Promise<void> } | undefined;
  readonly #commits = new Semaphore(1);
  #isClosed = false;

  constructor(private readonly commit: (items: Item[]) => Promise<void>) {}

  /** Settles as the commit of `item` does. */
  async addItem(item: Item): Promise<void> {
    if (this.#isClosed) throw new TallyrodError("closed", "client is closed");
    if (!this.#batch) {
      const items: Item[] = [];
      const committed = this.#commits.run(async () => {
        await Promise.resolve(); // the first item is added after this function starts
        this.#batch = undefined;
        await this.commit(items);
      });
      this.#batch = { items, committed };
    }
    this.#batch.items.push(item);
    return this.#batch.committed;
  }

  /** Refuses further items, and returns after the commits of the earlier ones. */
  close(): Promise<void> {
    this.#isClosed = true;
    return this.#commits.run(() => Promise.resolve());
  }
}
