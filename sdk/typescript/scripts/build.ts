import { rm } from "node:fs/promises";
import { build } from "esbuild";
import { packageOptions } from "./build-options.js";

await rm("dist", { recursive: true, force: true });
await build({ ...packageOptions, outdir: "dist", splitting: true, sourcemap: true });
