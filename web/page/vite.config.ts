import { defaultClientConditions, defineConfig } from "vite";

export default defineConfig({
  // Relative URLs let a proxy serve the page under a path prefix.
  base: "./",
  resolve: { conditions: ["kaldera-source", ...defaultClientConditions] },
  build: {
    outDir: "../dist/page",
    emptyOutDir: true,
    // The content security policy forbids fonts in data: URLs.
    assetsInlineLimit: 0,
    license: { fileName: "licenses.txt" },
  },
  server: { proxy: { "/v1": { target: process.env.KALDERA_NODE ?? "http://127.0.0.1:8700", ws: true } } },
});
