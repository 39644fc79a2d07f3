// Writes and reads back new keys with the SDK at the path argv[2] until standard input ends.
// It prints each key whose put succeeded. The value is the key.
import process from "node:process";

const { openClient } = await import(process.argv[2]);
const client = await openClient({ genesisFile: "genesis.json", keyFile: "nodes/demo.key", stateDirectory: "typescript-state" });
process.stdin.resume();
for (let index = 0; !process.stdin.readableEnded; index++) {
  const key = `demo/typescript-${index}`;
  let item;
  try {
    await client.put(key, key);
    process.stdout.write(`${key}\n`);
    item = await client.get(key);
  } catch (error) {
    process.stderr.write(`${key}: ${error}\n`);
    continue;
  }
  if (item.version !== 1) throw new Error(`${key} has version ${item.version}; expected 1`);
}
if (!(await client.get("_publishers/demo")).confirmed) throw new Error("the last read is not confirmed");
await client.close();
