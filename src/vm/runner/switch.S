// Switches between the runner's stack and a guest's registers. Offsets are those of vm::Registers.
#define R8 0
#define R9 8
#define R10 16
#define R11 24
#define R12 32
#define R13 40
#define R14 48
#define R15 56
#define RDI 64
#define RSI 72
#define RBP 80
#define RBX 88
#define RDX 96
#define RAX 104
#define RCX 112
#define RSP 120
#define RIP 128
#define FLAGS 136
#define FS_BASE 144
#define IN_CALL 152
#define VECTORS 192
#define MXCSR (VECTORS + 24)

#define TRAP_INTERRUPT 0
#define TRAP_CALL 1

.macro load_general_registers
  mov R8(%rdi), %r8
  mov R9(%rdi), %r9
  mov R10(%rdi), %r10
  mov R11(%rdi), %r11
  mov R12(%rdi), %r12
  mov R13(%rdi), %r13
  mov R14(%rdi), %r14
  mov R15(%rdi), %r15
  mov RSI(%rdi), %rsi
  mov RBP(%rdi), %rbp
  mov RBX(%rdi), %rbx
  mov RDX(%rdi), %rdx
  mov RAX(%rdi), %rax
  mov RCX(%rdi), %rcx
  mov RDI(%rdi), %rdi
.endm

.text
.globl keel_enter_guest, keel_entering, keel_entered, keel_gate_entry, keel_leave_guest
.hidden keel_enter_guest, keel_entering, keel_entered, keel_gate_entry, keel_leave_guest

// TrapKind keel_enter_guest(Registers*): returns when the guest next traps.
keel_enter_guest:
  push %rbx
  push %rbp
  push %r12
  push %r13
  push %r14
  push %r15
  mov %rsp, runner_stack(%rip)
  mov %rdi, registers(%rip)
  movb $1, keel_in_guest(%rip)

// Nothing from here to keel_entered changes the saved registers, so an interrupt just abandons it.
keel_entering:
  cmpb $0, keel_interrupted(%rip)
  jne 2f
  mov FS_BASE(%rdi), %rax
  wrfsbase %rax
  cmpq $0, IN_CALL(%rdi)
  je 1f

  ldmxcsr MXCSR(%rdi)
  fldcw VECTORS(%rdi)
  mov RIP(%rdi), %rax
  mov %rax, guest_rip(%rip)
  mov RSP(%rdi), %rsp
  load_general_registers
  jmp *guest_rip(%rip)

// Only iretq can set the instruction pointer, stack and flags without touching the guest's stack.
1:
  mov $7, %eax
  xor %edx, %edx
  xrstor64 VECTORS(%rdi)
  mov %ss, %eax
  push %rax
  push RSP(%rdi)
  push FLAGS(%rdi)
  mov %cs, %eax
  push %rax
  push RIP(%rdi)
  load_general_registers
  iretq
keel_entered:

2:
  mov $TRAP_INTERRUPT, %edi
  jmp keel_leave_guest

// The gate jumps here. Saves what the C calling convention keeps alive, and the four arguments.
keel_gate_entry:
  mov registers(%rip), %rax
  mov %rbx, RBX(%rax)
  mov %rbp, RBP(%rax)
  mov %r12, R12(%rax)
  mov %r13, R13(%rax)
  mov %r14, R14(%rax)
  mov %r15, R15(%rax)
  mov %rsp, RSP(%rax)
  mov %rdi, RDI(%rax)
  mov %rsi, RSI(%rax)
  mov %rdx, RDX(%rax)
  mov %rcx, RCX(%rax)
  rdfsbase %rcx
  mov %rcx, FS_BASE(%rax)
  stmxcsr MXCSR(%rax)
  fnstcw VECTORS(%rax)
  movq $1, IN_CALL(%rax)
  mov $TRAP_CALL, %edi

// [[noreturn]] keel_leave_guest(TrapKind): makes keel_enter_guest return, from any stack.
keel_leave_guest:
  mov runner_stack(%rip), %rsp
  mov keel_runner_fs_base(%rip), %rax
  wrfsbase %rax
  movb $0, keel_in_guest(%rip)
  cld
  mov %edi, %eax
  pop %r15
  pop %r14
  pop %r13
  pop %r12
  pop %rbp
  pop %rbx
  ret

.lcomm runner_stack, 8
.lcomm registers, 8
.lcomm guest_rip, 8

.section .note.GNU-stack, "", @progbits
