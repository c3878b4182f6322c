//! A settlement service with no Keel library. ../README.md describes it.

use std::collections::BTreeMap;
use std::fs::{File, OpenOptions};
use std::io::{BufRead, BufReader, Read, Result, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use std::{env, thread};

/// A balance is 0 until the bank has the account.
static ACCOUNTS: Mutex<Option<BTreeMap<String, Arc<Mutex<u64>>>>> = Mutex::new(None);
/// What follows the journal's path in that of the file which has each balance before the bank is asked for it.
const INTENTS: &str = ".intents";
static NEXT_SWAP: AtomicU64 = AtomicU64::new(1);

/// Gives the second word of a message, which is a request's path or a response's status, and the body.
fn read_message(stream: &TcpStream) -> Result<(String, String)> {
    let mut reader = BufReader::new(stream);
    let mut head = Vec::new();
    for line in reader.by_ref().lines() {
        match line? {
            line if line.is_empty() => break,
            line => head.push(line),
        }
    }
    let word = head.first().and_then(|line| line.split(' ').nth(1)).unwrap_or("");
    let size = head.iter().find_map(|line| line.strip_prefix("Content-Length: ")?.parse().ok());
    let mut body = vec![0; size.unwrap_or(0)];
    reader.read_exact(&mut body)?;
    Ok((word.into(), String::from_utf8_lossy(&body).into()))
}

fn post(form: &str) -> Result<(String, String)> {
    let url = env::var("KEEL_OUTLET_URL").expect("KEEL_OUTLET_URL");
    let (host, path) = url.trim_start_matches("http://").split_once('/').expect("a URL");
    let mut stream = TcpStream::connect(host)?;
    stream.set_read_timeout(Some(Duration::from_secs(1)))?;
    let request = format!("POST /{path} HTTP/1.1\r\nHost: {host}\r\nContent-Length: {}\r\n\r\n{form}", form.len());
    stream.write_all(request.as_bytes())?;
    read_message(&stream)
}

/// Asks the bank to change a balance, and gives the status and the body of its answer.
fn swap(name: &str, from: u64, to: u64) -> (String, String) {
    let mut form = format!("number={}&key={name}&value={to}", NEXT_SWAP.fetch_add(1, Ordering::Relaxed));
    if from != 0 {
        form += &format!("&expected={from}");
    }
    loop {
        match post(&form) {
            Ok(answer) => return answer,
            Err(_) => thread::sleep(Duration::from_millis(10)), // The number makes it safe to try again.
        }
    }
}

fn parse(instruction: &str) -> Option<(&str, u64)> {
    let (name, amount) = instruction.split_once(' ')?;
    let amount = amount.parse().ok().filter(|amount| (1..1_000_000_000).contains(amount))?;
    ((1..=64).contains(&name.len()) && name.bytes().all(|c| c.is_ascii_alphanumeric())).then_some((name, amount))
}

fn open_book(ending: &str) -> Result<Option<File>> {
    let open = |path: String| OpenOptions::new().read(true).append(true).create(true).open(path + ending);
    env::var("JOURNAL").ok().map(open).transpose()
}

fn record(ending: &str, name: &str, balance: u64) -> Result<()> {
    open_book(ending)?.map_or(Ok(()), |mut book| {
        book.write_all(format!("{name} {balance}\n").as_bytes())?;
        book.sync_data()
    })
}

fn last_balances(ending: &str) -> Result<BTreeMap<String, u64>> {
    let mut last = BTreeMap::new();
    for line in open_book(ending)?.into_iter().flat_map(|book| BufReader::new(book).lines()) {
        last.extend(line?.split_once(' ').and_then(|(name, balance)| Some((name.into(), balance.parse().ok()?))));
    }
    Ok(last)
}

/// A swap outlives the program that made it, so the bank may have credits that the journal lacks.
fn settle_intents() -> Result<()> {
    let recorded = last_balances("")?;
    for (name, balance) in last_balances(INTENTS)? {
        // No balance is this large, so the bank refuses, and says what it holds.
        if recorded.get(&name) != Some(&balance) && swap(&name, u64::MAX, u64::MAX).1 == balance.to_string() {
            record("", &name, balance)?;
        }
    }
    Ok(())
}

fn credit(name: &str, amount: u64) -> (&'static str, String) {
    let account = ACCOUNTS.lock().unwrap().get_or_insert_with(BTreeMap::new).entry(name.into()).or_default().clone();
    let mut balance = account.lock().unwrap();
    loop {
        record(INTENTS, name, *balance + amount).expect("the intents");
        let (status, held) = swap(name, *balance, *balance + amount);
        if status == "200" {
            *balance += amount;
            record("", name, *balance).expect("the journal");
            return ("200 OK", format!("{balance}\n"));
        }
        match held.parse() {
            Ok(held) => *balance = held,
            Err(_) => return ("409 Conflict", "the bank holds no balance for this account\n".into()),
        }
    }
}

fn balances() -> String {
    let accounts = ACCOUNTS.lock().unwrap().clone().unwrap_or_default();
    accounts.iter().map(|(name, balance)| format!("{name} {}\n", balance.lock().unwrap())).collect()
}

fn serve(mut stream: TcpStream) -> Result<()> {
    let (path, instruction) = read_message(&stream)?;
    let (status, body) = match parse(&instruction) {
        _ if path == "/balances" => ("200 OK", balances()),
        Some((name, amount)) => credit(name, amount),
        None => ("400 Bad Request", "send ACCOUNT AMOUNT\n".into()),
    };
    let response = format!("HTTP/1.1 {status}\r\nConnection: close\r\nContent-Length: {}\r\n\r\n{body}", body.len());
    stream.write_all(response.as_bytes())
}

fn main() -> Result<()> {
    let listener = TcpListener::bind("0.0.0.0:8080")?;
    settle_intents()?;
    for stream in listener.incoming() {
        let stream = stream?;
        thread::spawn(|| serve(stream));
    }
    Ok(())
}
