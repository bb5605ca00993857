// @ts-check
// Compiles the contracts into build/NAME.json. With --check, it only compares those files with the result.
import { readFileSync, writeFileSync } from "node:fs";
import { createRequire } from "node:module";
import solc from "solc";

/** @typedef {{ abi: unknown, evm: { bytecode: { object: string } } }} CompiledContract */
/** @typedef {{ errors?: { formattedMessage: string, errorCode: string }[], contracts: Record<string, Record<string, CompiledContract>> }} CompilerOutput */

const SOURCE_NAMES = ["Custody.sol", "TestTokens.sol"];
// The repository has no license identifier, and Custody's use of transient storage is within one call.
const IGNORED_WARNING_CODES = ["1878", "2394"];
const SETTINGS = {
  viaIR: true,
  optimizer: { enabled: true, runs: 100000 },
  evmVersion: "cancun",
  // The bytecode then does not depend on comments.
  metadata: { appendCBOR: false },
  outputSelection: Object.fromEntries(SOURCE_NAMES.map((name) => [name, { "*": ["abi", "evm.bytecode.object"] }])),
};

/** @type {(path: string) => string} */
const readText = (path) => readFileSync(new URL(path, import.meta.url), "utf8");
/** @type {(path: string) => { contents: string }} */
const readImport = (path) => ({ contents: readFileSync(createRequire(import.meta.url).resolve(path), "utf8") });

const sources = Object.fromEntries(SOURCE_NAMES.map((name) => [name, { content: readText(name) }]));
/** @type {CompilerOutput} */
const output = JSON.parse(solc.compile(JSON.stringify({ language: "Solidity", sources, settings: SETTINGS }), { import: readImport }));
const problems = (output.errors ?? []).filter((entry) => !IGNORED_WARNING_CODES.includes(entry.errorCode));
if (problems.length > 0) throw new Error(problems.map((entry) => entry.formattedMessage).join("\n"));

for (const [name, contract] of SOURCE_NAMES.flatMap((sourceName) => Object.entries(output.contracts[sourceName]))) {
  const path = `build/${name}.json`;
  const artifact = `${JSON.stringify({ abi: contract.abi, bytecode: `0x${contract.evm.bytecode.object}` })}\n`;
  if (!process.argv.includes("--check")) {
    writeFileSync(new URL(path, import.meta.url), artifact);
  } else if (readText(path) !== artifact) {
    throw new Error(`${path} differs from the compiled source; run make contracts`);
  }
}
