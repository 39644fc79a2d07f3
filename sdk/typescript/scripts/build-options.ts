import { fileURLToPath } from "node:url";
import type { BuildOptions } from "esbuild";
import { listInternalProperties } from "./internal-properties.js";

const entryPoints = ["index", "node"].map((name) => fileURLToPath(new URL(`../src/${name}.ts`, import.meta.url)));

/** Build the package's modules. They have short internal property names, because an application's minifier cannot shorten those. */
export const packageOptions = {
  entryPoints,
  bundle: true,
  packages: "external",
  format: "esm",
  platform: "neutral",
  target: "es2022",
  minify: true,
  mangleProps: new RegExp(`^(${listInternalProperties(entryPoints).join("|")})$`),
} satisfies BuildOptions;
