// Node.js loads this before a test's program. It ends the process before any connection to another origin than the connector's.
import net from "node:net";

const { connect } = net.Socket.prototype;

/** @type {(this: net.Socket, ...connectArguments: any[]) => net.Socket} */
net.Socket.prototype.connect = function (...connectArguments) {
  const [options] = connectArguments.flat();
  const address = `${options?.host}:${options?.port}`;
  if (address !== process.env.CONNECTOR_ADDRESS) {
    console.error(`refused a connection to ${address}, expected only ${process.env.CONNECTOR_ADDRESS}`);
    process.exit(1);
  }
  return connect.apply(this, connectArguments);
};
