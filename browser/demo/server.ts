// Serves the playable page, and stands for a game's backend: it gives credentials to anyone who reaches it.
import { execFile } from "node:child_process";
import { randomInt } from "node:crypto";
import { readFile } from "node:fs/promises";
import { createServer, type Server, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import { extname, join } from "node:path";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

import type { ConnectOptions, Settings } from "../src/index.js";
import type { Login } from "./connection.js";

export const packageDirectory = fileURLToPath(new URL("../..", import.meta.url));

const contentTypes: Record<string, string> = {
  ".css": "text/css",
  ".html": "text/html; charset=utf-8",
  ".js": "text/javascript",
  ".wasm": "application/wasm",
};

/** Runs the commands of a game's server program on one cluster. */
export class Backend {
  constructor(
    readonly program: string,
    readonly configPath: string,
  ) {}

  async runCommand(...words: string[]): Promise<string> {
    return (await promisify(execFile)(this.program, [...words, "--config", this.configPath])).stdout;
  }

  /** The fingerprints are read last, so that they include the key of the credentials. */
  async issueSession(...tokenOptions: string[]): Promise<ConnectOptions> {
    const credentials = await this.runCommand("token", "issue", ...tokenOptions);
    return { credentials, settings: JSON.parse(await this.runCommand("client-settings", "--browser")) as Settings };
  }
}

/** Issues a new session of a new account, or renews the credentials of those that the query names. */
async function sendLogin(response: ServerResponse, backend: Backend, query: URLSearchParams): Promise<void> {
  const [sessionId = "", accountId = ""] = ["sessionId", "accountId"].map(
    (name) => query.get(name) ?? String(randomInt(1, 1e12)),
  );
  if (![sessionId, accountId].every((id) => /^[1-9]\d{0,17}$/.test(id))) {
    response.writeHead(400, { "Content-Type": "text/plain" }).end("sessionId and accountId must have 1 to 18 digits");
    return;
  }
  const options = await backend.issueSession("--session", sessionId, "--account", accountId);
  const login: Login = { ...options, sessionId, accountId };
  response.writeHead(200, { "Content-Type": "application/json" }).end(JSON.stringify(login));
}

async function sendFile(response: ServerResponse, path: string): Promise<void> {
  const contentType = contentTypes[extname(path)];
  const body = contentType && (await readFile(path).catch(() => null));
  if (body) {
    response.writeHead(200, { "Content-Type": contentType, "Cache-Control": "no-cache" }).end(body);
  } else {
    response.writeHead(404).end();
  }
}

/** Listens on loopback only. Port 0 selects a free one. */
export async function startServer(
  backend: Backend,
  port: number,
  rootDirectory = packageDirectory,
): Promise<{ server: Server; url: string }> {
  const server = createServer((request, response) => {
    const handleRequest = async () => {
      // The URL's parser removes every "..".
      const { pathname, searchParams } = new URL(`http://localhost${request.url ?? ""}`);
      if (request.method === "POST" && pathname === "/session") {
        await sendLogin(response, backend, searchParams);
      } else {
        await sendFile(response, join(rootDirectory, pathname === "/" ? "demo/index.html" : pathname));
      }
    };
    handleRequest().catch((error: unknown) => {
      console.error(String(error));
      response
        .writeHead(500, { "Content-Type": "text/plain" })
        .end("the game's server has failed; its log has the cause");
    });
  });
  await new Promise<void>((resolve, reject) => server.once("error", reject).listen(port, "127.0.0.1", resolve));
  return { server, url: `http://localhost:${(server.address() as AddressInfo).port}/` };
}
