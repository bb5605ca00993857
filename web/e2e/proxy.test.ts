import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { access, mkdtemp, readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { promisify } from "node:util";
import { expect, onTestFinished, test, vi } from "vitest";
import { openPageWithKey } from "./browser.js";
import { findFreePort, registerDevnet, WAIT_OPTIONS } from "./devnet.js";

const SHIPPED_SERVERS = await readFile(join(import.meta.dirname, "../../deploy/nginx.conf"), "utf8");
const CERTIFICATE_ARGUMENTS =
  "req -x509 -newkey rsa:2048 -noenc -subj /CN=127.0.0.1 -keyout privkey.pem -out fullchain.pem";

const devnet = registerDevnet();

/** Runs nginx with servers in front of the devnet until the test ends, and returns the URL of the node. */
async function startProxy(servers: string): Promise<string> {
  const directory = await mkdtemp(join(devnet.directory, "nginx-"));
  await promisify(execFile)("openssl", CERTIFICATE_ARGUMENTS.split(" "), { cwd: directory });
  const host = `127.0.0.1:${await findFreePort()}`;
  const localServers = servers
    .replaceAll("/etc/ssl/kaldera", directory)
    .replace("127.0.0.1:8700", new URL(devnet.nodeUrl).host)
    .replace("127.0.0.1:8600", new URL(devnet.manifest.ledger_url).host)
    .replaceAll("listen [::]:443", "# listen")
    .replace("listen 443", `listen ${host}`)
    .replace("listen 443", `listen 127.0.0.1:${await findFreePort()}`);
  const paths = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]
    .map((name) => `${name}_temp_path ${name};`)
    .join("");
  await writeFile(
    join(directory, "nginx.conf"),
    `daemon off; master_process off; pid nginx.pid; events {} http { access_log off; ${paths}\n${localServers} }`,
  );
  const child = spawn("nginx", ["-p", directory, "-c", "nginx.conf", "-e", "stderr"], { stdio: "inherit" });
  const exit = once(child, "exit");
  onTestFinished(async () => {
    child.kill("SIGKILL");
    await exit;
  });
  await vi.waitFor(() => access(join(directory, "nginx.pid")), WAIT_OPTIONS);
  return `https://${host}`;
}

test.each([
  { name: "the shipped configuration", servers: SHIPPED_SERVERS, token: "KAL", expectedStatus: "Live" },
  {
    name: "a path prefix",
    servers: SHIPPED_SERVERS.replace(/location \/ \{(\s+proxy_pass \S+);/, "location /kaldera/ {$1/;"),
    prefix: "/kaldera",
    token: "ASH",
    expectedStatus: "Live",
  },
  {
    name: "no forwarded headers",
    servers: SHIPPED_SERVERS.replace(/proxy_(set_header|http_version).*/g, ""),
    token: "ORE",
    expectedStatus: "Polling",
  },
])(
  "behind a TLS proxy with $name, the page trades and says $expectedStatus",
  async ({ servers, prefix = "", token, expectedStatus }) => {
    const url = await startProxy(servers);
    const app = await openPageWithKey(`${url}${prefix}/#/trade/${token}-COIN`, devnet.deriveTraderKey(0), {
      ignoreHTTPSErrors: true,
    });
    const paths = await app.page.evaluate(() => [
      ...performance.getEntriesByType("resource").map(({ name }) => name),
      ...Array.from(document.links, ({ href }) => href),
    ]);
    expect(paths.filter((path) => path.startsWith(url) && !path.startsWith(`${url}${prefix}/`))).toEqual([]);
    await app.selectOption("Sell");
    await app.submitOrder(`Sell ${token}`, { Price: "4", Amount: "2" });
    await app.waitForSubmission("Sell 2.000");
    await devnet.produceBlock();
    await expect.poll(() => app.readRows("Order book")).toEqual(["4.000 | 2.000 | 2.000", "No bids"]);
    await devnet.stepUntil(async () => (await app.readNodeStatus()) === expectedStatus);
    expect(await app.page.getByText("must forward the Upgrade header").isVisible()).toBe(expectedStatus === "Polling");
    await app.saveScreenshot(`proxy-${expectedStatus.toLowerCase()}`);
  },
);
