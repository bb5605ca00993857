// Runs the TypeScript module at the path in the first argument, which Node.js 20 cannot do by itself.
import process from "node:process";
import { defaultServerConditions, runnerImport } from "vite";

const conditions = ["kaldera-source", ...defaultServerConditions];
await runnerImport(process.argv[2], { environments: { inline: { resolve: { conditions } } } });
