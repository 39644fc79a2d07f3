// LevelDB's lock is a POSIX record lock, which belongs to a process. It does not exclude a second copy of the native module in that
// process, and ends when the process closes any descriptor of the file, as a backup does. These locks belong to one descriptor.
import { once } from "node:events";
import { constants, open, stat } from "node:fs/promises";
import { createServer } from "node:net";

/** The flag of open(2) on macOS that takes an exclusive flock. */
const O_EXLOCK = 0x20;

/** Binds an abstract socket, which Linux removes when its thread or process ends. */
async function bindSocket(path: string): Promise<() => unknown> {
  const { dev, ino } = await stat(path, { bigint: true });
  const server = createServer((socket) => socket.destroy()).unref();
  await once(server.listen({ path: `\0tallyrod-state-${dev}-${ino}`, exclusive: true }), "listening");
  return () => server.close();
}

async function openExclusively(path: string): Promise<() => unknown> {
  const directory = await open(path, constants.O_RDONLY | constants.O_NONBLOCK | O_EXLOCK);
  return () => directory.close();
}

/** Locks the directory `path`, and returns the function that unlocks it. On Windows, LevelDB's own lock belongs to a descriptor. */
export async function lockDirectory(path: string): Promise<() => unknown> {
  try {
    if (process.platform === "linux") return await bindSocket(path);
    return process.platform === "darwin" ? await openExclusively(path) : () => undefined;
  } catch (error) {
    if (!["EADDRINUSE", "EAGAIN"].includes((error as NodeJS.ErrnoException).code ?? "")) throw error;
    throw new Error("its LOCK is already held by another client"); // eslint-disable-line preserve-caught-error
  }
}
