import { Client, parseGenesis } from "@tallyrod/client";
import genesisFile from "./genesis.json";

// The client attests by itself, also when the tab closes.
const opening = Client.open({ genesis: parseGenesis(genesisFile), onError: console.error });

async function describeKey(key) {
  const client = await opening;
  const { found, version, value, confirmed } = await client.get(key);
  const content = found ? new TextDecoder().decode(value) : "not found";
  return `${content} (version ${version}, ${confirmed ? "confirmed" : "unconfirmed"})`;
}

const form = document.querySelector("form");
form.addEventListener("submit", async (event) => {
  event.preventDefault();
  form.elements.result.value = await describeKey(form.elements.key.value).catch(String);
});
