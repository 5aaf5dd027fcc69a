// Usage: node serve.js PROGRAM CONFIG PORT
import { Backend, startServer } from "./server.js";

const [program, configPath, port] = process.argv.slice(2);
if (program === undefined || configPath === undefined || !/^\d+$/.test(port ?? "")) {
  console.error("error: expected the arguments PROGRAM CONFIG PORT");
  process.exit(2);
}
const { url } = await startServer(new Backend(program, configPath), Number(port));
console.log(`Play at ${url}`);
