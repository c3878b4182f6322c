//! A thread for each request, and no handler for SIGTERM. Nobody has declared it.
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, UNIX_EPOCH};

static NUMBER: AtomicU64 = AtomicU64::new(0);

fn pay(transfer: &str, leg: &str) {
    let url = std::env::var("KEEL_OUTLET_URL").unwrap();
    let (address, path) = url["http://".len()..].split_once('/').unwrap();
    let number = NUMBER.fetch_add(1, Ordering::Relaxed);
    let now = UNIX_EPOCH.elapsed().unwrap().as_nanos();
    let form = format!("number={number}&key={transfer}.{leg}.{now}&value={leg}");
    let mut outlet = TcpStream::connect(address).unwrap();
    write!(outlet, "POST /{path} HTTP/1.0\r\nContent-Length: {}\r\n\r\n{form}", form.len()).unwrap();
    outlet.read_to_end(&mut Vec::new()).unwrap();
}

fn serve(mut client: &TcpStream) -> Option<()> {
    let mut reader = BufReader::new(client);
    let head: Vec<String> = (&mut reader).lines().flatten().take_while(|line| !line.is_empty()).collect();
    if head.first()?.starts_with("POST /exit") {
        std::process::exit(0);
    }
    let length = head.iter().find_map(|line| line.strip_prefix("Content-Length: "))?.parse().ok()?;
    let mut order = String::new();
    reader.take(length).read_to_string(&mut order).ok()?;
    let (transfer, pause_ms) = order.split_once(' ')?;
    pay(transfer, "debit");
    std::thread::sleep(Duration::from_millis(pause_ms.parse().ok()?));
    pay(transfer, "credit");
    client.write_all(b"HTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\ndone\n").ok()
}

fn main() {
    for client in TcpListener::bind("127.0.0.1:8080").unwrap().incoming().flatten() {
        std::thread::spawn(move || serve(&client));
    }
}
