import { type ChildProcess, spawn } from "node:child_process";
import { randomInt } from "node:crypto";
import { once } from "node:events";
import { appendFileSync, openSync } from "node:fs";
import { join } from "node:path";
import type { TestContext } from "node:test";

import { Backend } from "../demo/server.js";
import { Link, type LinkConditions } from "./link.js";
import { type Position, toGeoPosition } from "./position.js";
import { createDirectory, waitUntil } from "./support.js";

export interface ClusterOptions {
  /** Their ids are s0, s1 and so on. */
  sites: Position[];
  link: LinkConditions;
  /** The default is H.264 at 640x360. */
  videoSettings?: string;
}

export const program = process.env.TWINRENDER_PROGRAM ?? "twinrender";

// Each cluster has its own loopback address. The last three ports are those of the first site.
const logicPort = 7001;
const logicAdminPort = 7002;
const linkPort = 7100;
const edgePort = 7300;
const edgeAdminPort = 7500;

/** One voter and its edges, which advertise the addresses of an emulated link. */
export class Cluster {
  readonly directory: string;
  readonly backend: Backend;
  readonly link: Link;
  readonly #ip = `127.${randomInt(1, 255)}.${randomInt(256)}.${randomInt(1, 255)}`;
  readonly #processes = new Map<string, ChildProcess>();

  #siteCount = 0;

  /** It stops with the test. */
  constructor(
    test: TestContext,
    readonly options: ClusterOptions,
  ) {
    test.after(async () => {
      await Promise.all([...this.#processes.keys()].map((name) => this.#killNode(name)));
      this.link.close();
    });
    this.directory = createDirectory(test);
    this.backend = new Backend(program, join(this.directory, "cluster.toml"));
    this.link = new Link(this.#ip, options.link);
  }

  async start(): Promise<void> {
    this.#appendConfig(`keys_directory = "keys"
      [[logic]]
      id = 1
      address = "${this.#ip}:${logicPort}"
      admin_address = "${this.#ip}:${logicAdminPort}"
      data_directory = "logic"`);
    await this.backend.runCommand("keys", "generate");
    const indexes = this.options.sites.map((site) => this.#configureSite(site));
    this.#startNode("logic", ["logic", "--id", "1", "--bootstrap"]);
    await Promise.all(indexes.map((index) => this.startEdge(index)));
  }

  async addSite(site: Position): Promise<void> {
    await this.startEdge(this.#configureSite(site));
  }

  async startEdge(index: number): Promise<void> {
    this.#startNode(`s${index}`, ["edge", "--site", `s${index}`]);
    await waitUntil(`s${index} is ready`, async () => {
      return (await fetch(`http://${this.#ip}:${edgeAdminPort + index}/readyz`).catch(() => null))?.ok === true;
    });
  }

  async killEdge(index: number): Promise<void> {
    await this.#killNode(`s${index}`);
  }

  /** Reads an edge's metric, or the voter's without edgeIndex. */
  async readMetric(name: string, edgeIndex?: number): Promise<number> {
    const port = edgeIndex === undefined ? logicAdminPort : edgeAdminPort + edgeIndex;
    const text = await (await fetch(`http://${this.#ip}:${port}/metrics`)).text();
    return Number(new RegExp(`^twinrender_${name} (.+)$`, "m").exec(text)?.[1]);
  }

  async sumEdgeMetric(name: string): Promise<number> {
    const values = await Promise.all(
      Array.from({ length: this.#siteCount }, (_, index) => this.readMetric(name, index)),
    );
    return values.reduce((sum, value) => sum + value);
  }

  #appendConfig(text: string): void {
    appendFileSync(this.backend.configPath, `${text}\n`);
  }

  /** Returns the site's index. */
  #configureSite(site: Position): number {
    const index = this.#siteCount++;
    const { latitude, longitude } = toGeoPosition(site);
    this.link.addRoute(linkPort + index, edgePort + index);
    this.#appendConfig(`[[edge]]
      site_id = "s${index}"
      latitude = ${latitude.toFixed(8)}
      longitude = ${longitude.toFixed(8)}
      address = "${this.#ip}:${linkPort + index}"
      bind_address = "${this.#ip}:${edgePort + index}"
      admin_address = "${this.#ip}:${edgeAdminPort + index}"
      worker_count = 2
      ${this.options.videoSettings ?? 'codec = "h264"\nframe_scale = 5'}`);
    return index;
  }

  #startNode(name: string, words: string[]): void {
    const log = openSync(join(this.directory, `${name}.log`), "a");
    // The node also ends if this process is killed.
    const command = ["--pdeathsig", "KILL", program, ...words, "--config", this.backend.configPath];
    this.#processes.set(name, spawn("setpriv", command, { stdio: ["ignore", log, log] }));
  }

  async #killNode(name: string): Promise<void> {
    const child = this.#processes.get(name);
    if (child?.kill("SIGKILL")) {
      await once(child, "exit");
    }
  }
}
