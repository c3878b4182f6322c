*> Has a script make each of 60 payments, and writes those that were made in the ledger.
IDENTIFICATION DIVISION.
PROGRAM-ID. batch.
ENVIRONMENT DIVISION.
INPUT-OUTPUT SECTION.
FILE-CONTROL.
    SELECT ledger ASSIGN TO "/tmp/ledger" ORGANIZATION LINE SEQUENTIAL.
DATA DIVISION.
FILE SECTION.
FD ledger.
01 paid-key PIC X(40).
WORKING-STORAGE SECTION.
01 run-name PIC X(20).
01 payment PIC 99.
01 shell-line PIC X(80).
PROCEDURE DIVISION.
    ACCEPT run-name FROM ENVIRONMENT "MONTH"
    OPEN OUTPUT ledger
    PERFORM VARYING payment FROM 1 BY 1 UNTIL payment > 60
        MOVE FUNCTION CONCATENATE(FUNCTION TRIM(run-name), "-", payment) TO paid-key
        MOVE FUNCTION CONCATENATE("/app/pay-one ", paid-key) TO shell-line
        CALL "SYSTEM" USING shell-line
        IF RETURN-CODE = 0
            WRITE paid-key
        END-IF
    END-PERFORM
    CLOSE ledger
    CALL "SYSTEM" USING "sed 's/^/booked /' /tmp/ledger | cat"
    STOP RUN.
