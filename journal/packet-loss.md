# Packet loss

## Problem

An open plus read at 2,000 nodes sends 4,000 messages, nearly all of one packet. With 0.1% loss almost every read lost one, and a
lone packet is repeated only by TCP's timer, after 200 ms. The median went from 32 to 233 ms.

## Design

A parent probes a link on which a response is overdue with a UDP datagram. The datagrams carry copies of the bytes that TLS has
already written to the connection, with their offsets. The receiver gives them to libssl, and discards them when TCP delivers them.
